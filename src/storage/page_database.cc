#include "storage/page_database.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>

#include "base/probe.h"
#include "protocol/placement.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::string_view kCheckpointKey = "c";
constexpr char kPageKeyPrefix = 'p';
constexpr Duration kOpenRetryDelay = std::chrono::seconds(1);

std::string make_page_key(PageId page) {
  std::string key(1 + sizeof(page), kPageKeyPrefix);
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]),
                               static_cast<std::uint64_t>(page));
  return key;
}

PageId parse_page_key(const std::string& key) {
  CHECK(key.size() == 1 + sizeof(PageId));
  return PageId{boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]))};
}

Result<Checkpoint> decode_checkpoint(std::string_view encoded) {
  if (encoded.empty()) return Checkpoint();
  Decoder decoder(encoded);
  std::uint32_t format_version = 0;
  if (decoder.read(format_version) && format_version != kFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "page store format version {} is not supported, expected {}", format_version,
                      kFormatVersion);
  }
  return decode<Checkpoint>(decoder.get_remainder());
}

}  // namespace

PageDatabase::PageDatabase(EventLoop& loop, KeyValueStore& store, Task on_open, Task on_damage)
    : loop_(loop), store_(store), on_open_(std::move(on_open)), on_damage_(std::move(on_damage)) {}

void PageDatabase::open_store(bool discards_contents) {
  auto merge = [horizon = horizon_](std::span<const std::string_view> histories) {
    const Snapshot snapshot = (std::scoped_lock(horizon->mutex), horizon->snapshot);
    return compact_histories(histories, snapshot);
  };
  store_.open(std::move(merge), discards_contents, [=, this](const Result<void>& result) {
    if (!result) {
      finish_open(Failure(result.error()), discards_contents);
      return;
    }
    store_.read(std::string(kCheckpointKey), [=, this](const Result<std::string>& encoded) {
      finish_open(encoded, discards_contents);
    });
  });
}

void PageDatabase::finish_open(const Result<std::string>& encoded_checkpoint,
                               bool discards_contents) {
  const Result<Checkpoint> checkpoint = encoded_checkpoint.and_then(decode_checkpoint);
  if (checkpoint) {
    checkpoint_ = *checkpoint;
    is_open_ = true;
    on_open_();
    return;
  }
  spdlog::error("cannot open the page store: {}", checkpoint.error()->message);
  const bool discards = discards_contents || checkpoint.error()->code == ErrorCode::kDataCorrupted;
  loop_.schedule(kOpenRetryDelay, [this, discards] { open_store(discards); });
}

void PageDatabase::set_horizon(const Snapshot& horizon) {
  const std::scoped_lock lock(horizon_->mutex);
  horizon_->snapshot = horizon;
}

void PageDatabase::report_damage(const Error& error) {
  if (!std::exchange(is_open_, false)) return;
  PROBE("pages.discarded_damaged_store");
  spdlog::error("discarding the damaged page store: {}", error->message);
  checkpoint_ = {};
  is_damaged_ = true;
  on_damage_();
  discard_when_idle();
}

void PageDatabase::discard_when_idle() {
  if (operation_count_ == 0 && std::exchange(is_damaged_, false)) open_store(true);
}

template <typename T, typename Operation>
void PageDatabase::run_operation(Completion<T> completion, Operation operation) {
  const auto make_closed_error = [] {
    return make_error(ErrorCode::kUnavailable, "the page store is not open");
  };
  if (!is_open_) {
    loop_.post(
        [=, completion = std::move(completion)]() mutable { completion(make_closed_error()); });
    return;
  }
  ++operation_count_;
  operation([=, this, completion = std::move(completion)](Result<T> result) mutable {
    --operation_count_;
    if (!result && result.error()->code == ErrorCode::kDataCorrupted) report_damage(result.error());
    discard_when_idle();
    completion(is_open_ ? std::move(result) : make_closed_error());
  });
}

void PageDatabase::write_checkpoint(std::shared_ptr<const RedoBuffer> redo,
                                    const Checkpoint& checkpoint, Completion<void> completion) {
  auto fill = [redo = std::move(redo), checkpoint](KeyValueStore::Batch& batch) {
    batch.put(kCheckpointKey, encode(kFormatVersion) + encode(checkpoint));
    std::string history;
    for (const PageId page : redo->get_sorted_pages()) {
      history.clear();
      redo->append_history(page, history);
      if (needs_new_image(history)) {
        batch.merge_eagerly(make_page_key(page), history);
      } else {
        batch.merge(make_page_key(page), history);
      }
    }
  };
  run_operation<void>(
      [this, checkpoint, completion = std::move(completion)](Result<void> result) mutable {
        if (result) checkpoint_ = checkpoint;
        completion(std::move(result));
      },
      [&](Completion<void> finish) { store_.write(std::move(fill), std::move(finish)); });
}

void PageDatabase::import_pages(std::vector<CopiedPage> pages, Completion<void> completion) {
  auto fill = [pages = std::move(pages)](KeyValueStore::Batch& batch) {
    for (const CopiedPage& page : pages) {
      batch.merge(make_page_key(page.page), page.history);
    }
  };
  run_operation(std::move(completion),
                [&](Completion<void> finish) { store_.write(std::move(fill), std::move(finish)); });
}

void PageDatabase::erase_segment(SegmentId segment, Completion<void> completion) {
  auto fill = [segment](KeyValueStore::Batch& batch) {
    batch.erase_range(make_page_key(get_first_page(segment)),
                      make_page_key(get_first_page(segment + 1)));
  };
  run_operation(std::move(completion),
                [&](Completion<void> finish) { store_.write(fill, std::move(finish)); });
}

void PageDatabase::read_history(PageId page, Completion<std::string> completion) {
  run_operation(std::move(completion), [&](Completion<std::string> finish) {
    store_.read(make_page_key(page), std::move(finish));
  });
}

void PageDatabase::scan_pages(PageId first_page, PageId last_page, std::size_t byte_limit,
                              Completion<std::vector<CopiedPage>> completion) {
  using Entries = std::vector<KeyValue>;
  const auto to_pages = [](Entries entries) {
    std::vector<CopiedPage> pages;
    pages.reserve(entries.size());
    for (KeyValue& entry : entries) {
      pages.push_back({.page = parse_page_key(entry.key), .history = std::move(entry.value)});
    }
    return pages;
  };
  run_operation<Entries>(
      [=, completion = std::move(completion)](Result<Entries> entries) mutable {
        completion(std::move(entries).map(to_pages));
      },
      [&](Completion<Entries> finish) {
        store_.scan(make_page_key(first_page), make_page_key(last_page) + '\0', byte_limit,
                    std::move(finish));
      });
}

}  // namespace quorate
