#include "sql/parser/plpgsql_names.h"

#include <dlfcn.h>

#include <algorithm>
#include <array>

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
extern "C" {
// Thread-local in the library, unlike the declarations in PostgreSQL's header.
extern __thread IdentifierLookup library_lookup_mode asm("plpgsql_IdentifierLookup");
extern __thread PLpgSQL_datum** library_datums asm("plpgsql_Datums");
}
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

namespace quorate::plpgsql {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
thread_local ParserLookups* current_lookups = nullptr;

// The third name can be null.
using Names = std::array<char*, 3>;

struct DottedName {
  // What the grammar sees. It checks that the variable recparentno is not CONSTANT.
  PLpgSQL_recfield field;
  const PLpgSQL_nsitem* scope;
  Names names;
};

bool is_cursor(VariableIndex index) {
  const PLpgSQL_datum* const datum = library_datums[index];
  return datum->dtype == PLPGSQL_DTYPE_VAR &&
         cast_node<PLpgSQL_var>(datum).datatype->typoid == kRefcursorOid;
}

std::vector<Target> find_targets(const PLpgSQL_nsitem* scope, const Names& names) {
  const std::string_view first = names[0];
  const std::string second = names[1];
  const std::string third = copy_string(names[2]);
  std::vector<Target> targets;
  // The variable of the current block that has the second name.
  std::optional<VariableIndex> labeled_variable;
  for (const PLpgSQL_nsitem* item = scope; item != nullptr; item = item->prev) {
    const std::string_view name = static_cast<const char*>(item->name);
    if (item->itemtype != PLPGSQL_NSTYPE_LABEL) {
      const auto variable = static_cast<VariableIndex>(item->itemno);
      if (name == first) targets.push_back({variable, second, third});
      if (name == second && !labeled_variable) labeled_variable = variable;
      continue;
    }
    if (name == first && labeled_variable) {
      targets.push_back({*labeled_variable, third});
      if (third.empty()) break;
    }
    labeled_variable.reset();
  }
  for (Target& target : targets) {
    target.is_constant = cast_node<PLpgSQL_variable>(library_datums[target.variable]).isconst;
  }
  return targets;
}

// Returns null if names start with no variable or label. The library can leave this function with
// siglongjmp, so no local with a destructor may exist while it is called.
PLpgSQL_datum* create_datum(const Names& names) {
  const PLpgSQL_nsitem* const scope = plpgsql_ns_top();
  VariableIndex variable = 0;
  {
    const std::vector<Target> targets = find_targets(scope, names);
    if (targets.empty()) return nullptr;
    if (const Target& last = targets.back();
        last.field_name.empty() && (targets.size() == 1 || is_cursor(last.variable))) {
      return library_datums[last.variable];
    }
    // Which of them applies depends on their types, so the interpreter checks the one that does.
    variable = std::ranges::min(targets, {}, &Target::is_constant).variable;
  }
  auto* const name = static_cast<DottedName*>(palloc0(sizeof(DottedName)));
  name->field.dtype = PLPGSQL_DTYPE_RECFIELD;
  name->field.fieldname = names[1];
  name->field.recparentno = static_cast<int>(variable);
  name->scope = scope;
  name->names = names;
  auto* const datum = reinterpret_cast<PLpgSQL_datum*>(name);
  plpgsql_adddatum(datum);
  return datum;
}

// Returns whether names are a variable or a part of one. Within SQL text, the binder decides that.
bool resolve_names(const Names& names, PLwdatum& variable, PLcword& other_name) {
  List* identifiers = nullptr;
  for (char* const name : names) {
    if (name != nullptr) identifiers = lappend(identifiers, makeString(name));
  }
  PLpgSQL_datum* const datum =
      library_lookup_mode == IDENTIFIER_LOOKUP_NORMAL ? create_datum(names) : nullptr;
  if (datum == nullptr) {
    other_name.idents = identifiers;
    return false;
  }
  variable = {.datum = datum, .idents = identifiers};
  return true;
}

}  // namespace

std::vector<Target> list_targets(const PLpgSQL_datum& datum) {
  const auto& name = cast_node<DottedName>(&datum);
  return find_targets(name.scope, name.names);
}

ParserLookups::ParserLookups(std::string_view text) {
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] == '\n') newline_offsets_.push_back(offset);
  }
  current_lookups = this;
}

ParserLookups::~ParserLookups() {
  current_lookups = nullptr;
}

void ParserLookups::count_search(const PLpgSQL_nsitem* scope) {
  for (const PLpgSQL_nsitem* item = scope; item != nullptr; item = item->prev) {
    ++step_count_;
  }
}

int ParserLookups::get_line_number(std::size_t offset) const {
  return static_cast<int>(std::ranges::lower_bound(newline_offsets_, offset) -
                          newline_offsets_.begin()) +
         1;
}

}  // namespace quorate::plpgsql

// The library calls the following through the dynamic linker, so they take the place of its own.

extern "C" [[gnu::visibility("default")]] bool plpgsql_parse_dblword(  // NOLINT
    char* first, char* second, PLwdatum* variable, PLcword* other_name) {
  return quorate::plpgsql::resolve_names({first, second, nullptr}, *variable, *other_name);
}

extern "C" [[gnu::visibility("default")]] bool plpgsql_parse_tripword(  // NOLINT
    char* first, char* second, char* third, PLwdatum* variable, PLcword* other_name) {
  return quorate::plpgsql::resolve_names({first, second, third}, *variable, *other_name);
}

// Each search for a variable, label or loop starts with this call, and is linear.
extern "C" [[gnu::visibility("default")]] PLpgSQL_nsitem* plpgsql_ns_top() {  // NOLINT
  static auto* const kLibraryFunction =
      reinterpret_cast<decltype(&plpgsql_ns_top)>(dlsym(RTLD_NEXT, "plpgsql_ns_top"));
  PLpgSQL_nsitem* const scope = kLibraryFunction();
  quorate::plpgsql::current_lookups->count_search(scope);
  if (quorate::plpgsql::current_lookups->exceeds_limit()) plpgsql_yyerror("too many variables");
  return scope;
}

// The library's version scans from the start of the text after each compound statement.
extern "C" [[gnu::visibility("default")]] int plpgsql_location_to_lineno(int location) {  // NOLINT
  return location < 0 ? 0 : quorate::plpgsql::current_lookups->get_line_number(location);
}
