#pragma once

#include <string>
#include <string_view>

#include "types/bytes.h"
#include "types/evaluation_context.h"
#include "types/record.h"

// Text and binary formats of records. Reading needs a composite type, and checks the domains of its
// fields.

namespace quorate {

Result<Value> parse_record(TypeId type, std::string_view text, const EvaluationContext& context);
Result<void> append_record(RecordView record, const EvaluationContext& context,
                           std::string& output);

Result<Value> read_binary_record(TypeId type, ByteReader& reader, const EvaluationContext& context);
void append_binary_record(RecordView record, std::string& output, ObjectNameResolver* names);

}  // namespace quorate
