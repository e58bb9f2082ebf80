#include "storage/pages/page_keys.h"

#include <gtest/gtest.h>

#include "protocol/placement.h"

namespace quorate {
namespace {

TEST(PageKeysTest, LostKeysMapToThePagesAmongThem) {
  const std::string bucket_key = make_store_key(KeyKind::kBucket, PageId{1024});
  const std::string page_key = make_store_key(KeyKind::kPage, PageId{7});

  EXPECT_EQ(find_enclosing_pages({"c", bucket_key}), std::nullopt);
  EXPECT_EQ(find_enclosing_pages({bucket_key, page_key}), (PageRange{PageId::kNone, PageId{7}}));
  EXPECT_EQ(find_enclosing_pages(KeyValueStore::get_all_keys()),
            (PageRange{PageId::kNone, kLastPage}));
}

TEST(PageKeysTest, SalvagedCheckpointReplacesOnlyAnOlderOne) {
  Checkpoint checkpoint;
  const std::string older = encode_checkpoint(checkpoint);
  checkpoint.logs[3].position.index = 1;
  const std::string newer = encode_checkpoint(checkpoint);

  for (const auto& values : {std::array<std::string_view, 2>{older, newer}, {newer, older}}) {
    EXPECT_EQ(merge_store_values(kCheckpointKey, values, /*retained=*/{}), newer);
  }
}

}  // namespace
}  // namespace quorate
