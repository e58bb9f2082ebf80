// Compares the encodings of stored records with the bytes that release 0.1.0 produced for the same
// values. A failure means that released data would be misread. Do not edit encodings.txt: give the
// changed record a new type, key or version, and keep the released one readable.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <map>

#include "cli/backup/backup_file.h"
#include "page/redo.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/catalog/catalog_store.h"
#include "sql/context/outcome_log.h"
#include "sql/table/row_format.h"
#include "storage/checkpoint.h"
#include "storage/log/durable_log.h"
#include "storage/pages/page_history.h"
#include "txn/internal_records.h"
#include "txn/internal_trees.h"
#include "types/key_encoding.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

// Adjacent fields have different values, so that exchanging two of them changes the bytes.
class ReleasedEncodingTest : public testing::Test {
 protected:
  ReleasedEncodingTest() {
    const std::string text =
        read_whole_file(QUORATE_FIXTURE_DIRECTORY "/0.1.0/encodings.txt").value();
    for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
      const std::pair<std::string, std::string> entry = absl::StrSplit(line, " = ");
      released_hex_.insert(entry);
    }
  }

  void expect_bytes(const std::string& name, const std::string& bytes) {
    const std::string hex = absl::BytesToHexString(bytes);
    EXPECT_EQ(hex, released_hex_[name]) << "this build: " << name << " = " << hex;
  }

  template <typename T>
  void expect_encoding(const std::string& name, const T& value) {
    expect_bytes(name, encode(value));
  }

  // This build writes catalog objects in another format, and reads both.
  void expect_catalog_object(const std::string& name, const CatalogObject& expected) {
    for (const std::string& bytes :
         {absl::HexStringToBytes(released_hex_[name]), encode_catalog_object(expected)}) {
      const Result<CatalogObject> object = decode_catalog_object(bytes);
      ASSERT_TRUE(object) << name;
      EXPECT_EQ(encode(*object), encode(expected)) << name;
    }
  }

 private:
  std::map<std::string, std::string> released_hex_;
};

TEST_F(ReleasedEncodingTest, Redo) {
  expect_encoding<PageOperation>(
      "FormatPage", FormatPage{.level = 2, .right_sibling = PageId{300}, .high_key = "high"});
  expect_encoding<PageOperation>("InsertEntry", InsertEntry{.index = 3, .key = "k", .value = "v"});
  expect_encoding<PageOperation>("EraseEntry", EraseEntry{.index = 200});
  expect_encoding<PageOperation>("PatchValue", PatchValue{.index = 4, .offset = 5, .bytes = "b"});
  expect_encoding<PageOperation>(
      "TruncatePage", TruncatePage{.entry_count = 6, .right_sibling = PageId{7}, .high_key = "h"});
  expect_encoding<PageOperation>("CompressedRedo", CompressedRedo{.size = 8000, .block = "block"});
}

TEST_F(ReleasedEncodingTest, WalRecords) {
  const EntryHeader header{.position = {.epoch = 3, .index = 400},
                           .kind = EntryKind::kCommit,
                           .dependencies = {{5, 6}},
                           .low_water_mark = 7,
                           .next_page_number = 8,
                           .membership_version = 9,
                           .altered_trees = {TreeId{10}}};
  expect_encoding("EntryKind", std::array{EntryKind::kCloseMarker, EntryKind::kOpenMarker});
  expect_encoding(
      "AttemptRecords",
      AttemptRecords{.sequence = 2,
                     .is_hidden = true,
                     .records = {{.page = PageId{3}, .base_version = 4, .redo = "redo"}}});
  expect_encoding<WalRecord>("LogStateRecord", LogStateRecord{.slot = 2,
                                                              .assignment_version = 3,
                                                              .is_empty = false,
                                                              .promised_epoch = 4,
                                                              .incarnations = {{{5, 6}, {7, 8}}},
                                                              .base = header,
                                                              .last_index = 500});
  expect_encoding<WalRecord>("LogEntryRecord",
                             LogEntryRecord{.slot = 5,
                                            .previous = {.epoch = 2, .index = 399},
                                            .entry = {.header = header, .attempts = "attempts"}});
  expect_encoding<WalRecord>(
      "Membership",
      Membership{
          .version = 7,
          .segment_count = 4,
          .members = {{.info = {.id = NodeId{3}, .name = "w", .zone = 2, .slot = 3}},
                      {.info = {.id = NodeId{16}, .name = "s"}, .is_draining = true}},
          .groups = {{.replicas = {{{.node = NodeId{16}, .version = 5}}},
                      .transition = ReplicaMove{.replica_index = 2, .learner = NodeId{22}}}}});
}

TEST_F(ReleasedEncodingTest, PageStoreRecords) {
  expect_encoding(
      "Checkpoint",
      Checkpoint{
          .logs = {{{.position = {.epoch = 2, .index = 3},
                     .low_water_mark = 4,
                     .membership_version = 5,
                     .is_closed = false}}},
          .closed_snapshot = {{6}},
          .segments = {7, 8},
          .gaps = {{.segment = 8, .held = {{9}}, .missing = {{10}}, .closed_snapshot = {{11}}}}});
  expect_encoding(
      "PageRevision",
      PageRevision{.version = 2, .origin = {.slot = 3, .index = 4}, .is_image = true, .redo = "r"});
}

TEST_F(ReleasedEncodingTest, TablesAndViews) {
  const ColumnSchema column{.name = "column",
                            .type = {.id = TypeId::kVarchar, .typmod = 14},
                            .id = 3,
                            .is_not_null = true,
                            .default_sql = "default",
                            .identity = IdentityKind::kAlways,
                            .generation_sql = "generation",
                            .initial_value = "initial",
                            .comment = "comment"};
  const IndexSchema index{.id = 16385,
                          .name = "index",
                          .kind = IndexKind::kNonUnique,
                          .tree = TreeId{5},
                          .columns = {{.column_index = 2, .is_descending = true},
                                      {.column_index = IndexColumn::kExpression,
                                       .are_nulls_first = true,
                                       .expression = KeyExpression{.sql = "key"}}},
                          .is_readable = false,
                          .is_sharded = true,
                          .predicate_sql = "predicate",
                          .expression_inputs = {6},
                          .comment = "comment"};
  const ForeignKey foreign_key{.id = 16387,
                               .name = "reference",
                               .column_indexes = {7},
                               .parent_table_id = 8,
                               .parent_index_id = 9,
                               .on_delete = ReferentialAction::kCascade,
                               .on_update = ReferentialAction::kSetDefault,
                               .timing = ConstraintTiming::kInitiallyDeferred};
  expect_catalog_object("TableSchema",
                        TableSchema{.id = 16384,
                                    .name = "table",
                                    .columns = {column},
                                    .indexes = {index},
                                    .checks = {{.id = 16386, .name = "c", .sql = "check"}},
                                    .foreign_keys = {foreign_key},
                                    .overflow_tree = TreeId{10},
                                    .next_column_id = 11,
                                    .comment = "comment"});
  expect_catalog_object("ViewSchema", ViewSchema{.id = 16388,
                                                 .name = "view",
                                                 .sql = "query",
                                                 .columns = {column},
                                                 .dependencies = {16384},
                                                 .column_id_limits = {4},
                                                 .comment = "comment"});
  expect_encoding("IndexKind", std::array{IndexKind::kRowId, IndexKind::kPrimaryKey,
                                          IndexKind::kUniqueConstraint, IndexKind::kUnique});
  expect_encoding("ReferentialAction",
                  std::array{ReferentialAction::kNoAction, ReferentialAction::kRestrict,
                             ReferentialAction::kSetNull});
}

TEST_F(ReleasedEncodingTest, OtherCatalogObjects) {
  expect_encoding("CatalogHeader",
                  CatalogHeader{.format_version = 4, .change_count = 5, .next_object_id = 16400});
  expect_catalog_object("SequenceSchema", SequenceSchema{.id = 16389,
                                                         .name = "sequence",
                                                         .type = {.id = TypeId::kInt4},
                                                         .start = 2,
                                                         .increment = -3,
                                                         .minimum = -4,
                                                         .maximum = 5,
                                                         .is_cyclic = true,
                                                         .counter_key = "counter",
                                                         .initial_value = 6,
                                                         .owner_table_id = 7,
                                                         .owner_column_id = 8,
                                                         .comment = "comment"});
  using enum Privilege;
  expect_encoding("Privilege", std::array{kInsert, kSelect, kUpdate, kDelete, kTruncate, kUsage});
  expect_catalog_object("RoleSchema",
                        RoleSchema{.id = 16390,
                                   .name = "role",
                                   .can_log_in = true,
                                   .verifier = ScramVerifier{.iteration_count = 4096,
                                                             .salt = "salt",
                                                             .stored_key = "stored",
                                                             .server_key = "server"},
                                   .grants = {{.relation_id = 16384, .privilege = kDelete}}});
  expect_catalog_object("EnumSchema",
                        TypeSchema{.id = 16391, .name = "enum", .values = {"first", "second"}});
}

TEST_F(ReleasedEncodingTest, RowFieldsAndIndexKeys) {
  using enum TypeId;
  const Type money = resolve_type("numeric", std::array{8, 2}, false).value();
  const std::vector<std::pair<Type, std::vector<std::string>>> samples = {
      {{kBool}, {"true", "false"}},
      {{kInt2}, {"-2"}},
      {{kInt4}, {"0", "70000"}},
      {{kInt8}, {"-9000000000"}},
      {{kFloat4}, {"1.5", "NaN"}},
      {{kFloat8}, {"-0", "-1e300"}},
      {{kNumeric}, {"0", "-0.00120", "12345678901234567890.5", "NaN"}},
      {money, {"-12.50", "NaN"}},
      {{kText}, {"", "Müller"}},
      {{kVarchar}, {"a "}},
      {{kBpchar}, {"a "}},
      {{kName}, {"name"}},
      {{kChar}, {"c"}},
      {{kBytea}, {R"(\x0001feff)"}},
      {{kDate}, {"1999-12-31", "infinity"}},
      {{kTime}, {"13:04:05.678"}},
      {{kTimestamp}, {"2024-02-29 13:04:05"}},
      {{kTimestampTz}, {"2024-02-29 13:04:05+02", "-infinity"}},
      {{kInterval}, {"1 year -2 days 03:04:05"}},
      {{kUuid}, {"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
      {{kJson}, {R"({"b": 1,  "a": 2})"}},
      {{kJsonb}, {R"({"b": [1.50, null, true], "a": "x"})", "7"}},
      {{kOid}, {"4000000000"}},
      {{kXid8}, {"9000000000"}},
      {{kInt4Array}, {"{}", "{1,NULL,-3}"}},
      {{kTextArray}, {R"({a,""})"}}};
  for (const auto& [type, texts] : samples) {
    for (const std::string& text : texts) {
      const std::string name = fmt::format("{} '{}'", format_type(type), text);
      const Value value = parse_text(type, text, EvaluationContext()).value();
      std::string field;
      append_value_field(type, value, field);
      expect_bytes("field " + name, field);
      if (type.id == kJson) continue;
      std::string key;
      append_key(type.id, value, {}, key);
      append_key(type.id, Value(), {}, key);
      append_key(type.id, value, {.is_descending = true}, key);
      expect_bytes("key " + name, key);
    }
  }
}

TEST_F(ReleasedEncodingTest, OutcomeLog) {
  const TransactionId id{
      .writer_epoch = {.slot = 2, .epoch = 300}, .lane_index = 4, .counter = 500};
  expect_encoding("TransactionId", id.pack());
  expect_encoding("outcome lane tree", get_lane_tree(id));
  expect_bytes("outcome run key", make_run_key(300, 400));
  expect_bytes("outcome run value", make_run_value(501));
}

TEST_F(ReleasedEncodingTest, SpillRegistryAndDroppedTrees) {
  expect_encoding("internal trees", std::array{kDroppedTreeListTree, kDroppedTreeProgressTree,
                                               kSpilledPageTree, kMembershipTree});
  expect_bytes("spill key", make_spill_key(TreeId{0xab}, PageId{0xcde}));
  expect_encoding("SpillEntry", SpillEntry{.commit_marker = TreeId{200},
                                           .writer_epoch = {.slot = 3, .epoch = 400},
                                           .pages = {PageId{5}, PageId{600}}});
  expect_bytes("dropped tree key", make_dropped_tree_key(0xabc));
  expect_encoding("DroppedTreeEntry", DroppedTreeEntry{.number = 200, .tree = TreeId{300}});
  expect_encoding(
      "DroppedTreeProgress",
      DroppedTreeProgress{.tree_count = 200, .next_page = PageId{300}, .next_level = PageId{400}});
}

TEST_F(ReleasedEncodingTest, BackupStep) {
  expect_encoding(
      "BackupStep",
      BackupStep{.stage = "s", .table_name = "t", .statement = "q", .row_count = 2, .rows = "r"});
}

}  // namespace
}  // namespace quorate
