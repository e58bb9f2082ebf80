// An internal restart has its own error code, which no client receives.

#include "sql/catalog/statement_context.h"
#include "sql/catalog/system_objects.h"
#include "sql/context/session_context.h"
#include "tests/sql/session/lagging_session_fixture.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

using RestartErrorTest = LaggingSessionFixture;

TEST_F(RestartErrorTest, StaleOneShotExecutionEndsWithoutASerializationFailure) {
  std::vector<ErrorCode> codes;
  database_.get_system_objects().add_function(
      {.name = "confirm_reads",
       .result_type = {TypeId::kInt4},
       .is_volatile = true,
       .evaluate = [&](StatementContext& context, std::span<const Value>) -> Result<Value> {
         Result<void> result =
             static_cast<SessionContext&>(context).runner->confirm_reads(*context.transaction);
         if (!result) codes.push_back(result.error()->code);
         return result.map([] { return Value::from_integer(1); });
       }});
  session_.run_statements("CREATE TABLE counters AS SELECT 0 AS total");
  session_.run_statements("TABLE counters");
  peer_.run_statements("UPDATE counters SET total = 10");
  EXPECT_THAT(
      session_.select_rows("UPDATE counters SET total = total + confirm_reads() RETURNING *"),
      has_responses("11"));
  EXPECT_THAT(codes, testing::ElementsAre(kRestartRequested));
}

}  // namespace
}  // namespace quorate
