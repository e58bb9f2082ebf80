#include "txn/busy_leaves.h"

#include "btree/search.h"

namespace quorate {
namespace {

// A leaf with this many undecided accesses changes during a few percent of the executions.
constexpr std::size_t kMinBusyAccessCount = 3;

// Reads the newest cached version of each page. Together, those need not be a state of the tree.
class NewestPageReader final : public TreeReader {
 public:
  explicit NewestPageReader(const PageReader& reader) : reader_(reader) {}

  Result<PageHandle> read_page(PageId id) override {
    PageRef image = reader_.visit_page(id, [&](const PageEntry& entry) {
      last_access_count_ = entry.get_undecided_accesses().size();
      const UndecidedAccess* const write = entry.find_readable_write();
      return write != nullptr ? write->page->image : entry.newest.image;
    });
    if (!image) return make_error(ErrorCode::kUnavailable, "the page is not cached");
    return PageHandle{.id = id, .image = std::move(image)};
  }
  void prefetch_pages(std::span<const PageId> /*ids*/) override {}

  // Returns the number of undecided accesses to the page that was read last.
  [[nodiscard]] std::size_t get_last_access_count() const { return last_access_count_; }

 private:
  const PageReader& reader_;
  std::size_t last_access_count_ = 0;
};

}  // namespace

bool BusyLeaves::select_write(TreeId tree, std::string_view key) {
  if (++write_count_ > kMaxWriteCount || was_read(tree)) return false;
  NewestPageReader pages(reader_);
  return find_position(pages, tree, key) && pages.get_last_access_count() >= kMinBusyAccessCount;
}

bool BusyLeaves::can_use_newest_versions(std::span<const TreeId> trees) const {
  return write_count_ <= kMaxWriteCount &&
         std::ranges::none_of(trees, [&](TreeId tree) { return was_read(tree); });
}

}  // namespace quorate
