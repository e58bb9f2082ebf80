#pragma once

#include <span>

#include "page/page_map.h"
#include "writer/attempt.h"

namespace quorate {

// Finds this writer's undecided attempts by page.
class UndecidedPages {
 public:
  struct Access {
    AttemptRef attempt;
    const PageAccess* page = nullptr;
  };

  // Returns the accesses to page, oldest first. The writes among them form a chain of versions.
  [[nodiscard]] std::span<const Access> find_accesses(PageId page) const;

  // Returns the last write of the chain, or nullptr.
  [[nodiscard]] const Access* find_newest_write(PageId page) const;

  // Like find_newest_write, but ignores a hidden attempt.
  [[nodiscard]] const Access* find_readable_write(PageId page) const;

  void prefetch(PageId page) const { pages_.prefetch(page); }

  void add(const AttemptRef& attempt);
  // Has no effect on an attempt that is absent.
  void remove(const Attempt& attempt);
  void clear();

  // Changes whenever an attempt is added or removed.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  static constexpr std::size_t kReservedPageCount = 256;

  PageMap<absl::InlinedVector<Access, 1>> pages_{kReservedPageCount};
  std::uint64_t change_count_ = 0;
};

}  // namespace quorate
