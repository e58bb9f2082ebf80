#include "runtime/faulty_disk.h"

namespace quorate {

template <typename T, typename Function>
void DiskFaultInjector::submit(bool needs_space, Completion<T> completion, Function start) {
  Completion<T> finish = [this, completion = std::move(completion)](Result<T> result) mutable {
    completion(std::move(result));
    --running_count_;
    start_operations();
  };
  auto start_or_fail = [this, start = std::move(start),
                        finish = std::move(finish)](bool is_full) mutable {
    if (is_full) {
      loop_.post([finish = std::move(finish)]() mutable {
        finish(make_error(ErrorCode::kDiskFull, "no space left on device (injected fault)"));
      });
    } else {
      start(std::move(finish));
    }
  };
  waiting_operations_.push_back({std::move(start_or_fail), needs_space});
  start_operations();
}

void DiskFaultInjector::start_operations() {
  while (!waiting_operations_.empty() && condition_ != DiskCondition::kStalled) {
    const bool is_full =
        condition_ == DiskCondition::kFull && waiting_operations_.front().needs_space;
    // An injected failure must not overtake the completion of an earlier operation.
    if (is_full && running_count_ > 0) return;
    Operation operation = std::move(waiting_operations_.front());
    waiting_operations_.pop_front();
    ++running_count_;
    operation.start(is_full);
  }
}

void DiskFaultInjector::set_condition(DiskCondition condition) {
  condition_ = condition;
  start_operations();
}

class DiskFaultInjector::FaultyDisk final : public Disk {
 public:
  FaultyDisk(DiskFaultInjector& injector, std::unique_ptr<Disk> disk)
      : injector_(injector), disk_(std::move(disk)) {}

  Result<std::vector<std::string>> list_files() override { return disk_->list_files(); }

  Result<std::string> read_file(const std::string& name) override { return disk_->read_file(name); }

  Result<std::uint64_t> get_file_size(const std::string& name) override {
    return disk_->get_file_size(name);
  }

  void query_file(const std::string& name, FileQuery query, Completion<void> completion) override {
    injector_.submit(/*needs_space=*/false, std::move(completion),
                     [this, name, query = std::move(query)](auto finish) mutable {
                       disk_->query_file(name, std::move(query), std::move(finish));
                     });
  }

  void write_durably(const std::string& name, std::uint64_t offset, std::string data,
                     Completion<void> completion) override {
    injector_.submit(/*needs_space=*/true, std::move(completion),
                     [this, name, offset, data = std::move(data)](auto finish) mutable {
                       disk_->write_durably(name, offset, std::move(data), std::move(finish));
                     });
  }

  void remove_file(const std::string& name, Completion<void> completion) override {
    injector_.submit(/*needs_space=*/false, std::move(completion),
                     [this, name](auto finish) { disk_->remove_file(name, std::move(finish)); });
  }

 private:
  DiskFaultInjector& injector_;
  std::unique_ptr<Disk> disk_;
};

class DiskFaultInjector::FaultyStore final : public KeyValueStore {
 public:
  FaultyStore(DiskFaultInjector& injector, std::unique_ptr<KeyValueStore> store)
      : injector_(injector), store_(std::move(store)) {}

  void open(MergeFunction merge, Completion<std::vector<KeyInterval>> completion) override {
    injector_.submit(
        /*needs_space=*/true, std::move(completion),
        [this, merge = std::move(merge)](auto finish) { store_->open(merge, std::move(finish)); });
  }

  void clear_quarantine(Completion<void> completion) override {
    injector_.submit(/*needs_space=*/false, std::move(completion),
                     [this](auto finish) { store_->clear_quarantine(std::move(finish)); });
  }

  void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override {
    injector_.submit(/*needs_space=*/true, std::move(completion),
                     [this, fill = std::move(fill)](auto finish) mutable {
                       store_->write(std::move(fill), std::move(finish));
                     });
  }

  void load(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) override {
    injector_.submit(/*needs_space=*/true, std::move(completion),
                     [this, fill = std::move(fill)](auto finish) mutable {
                       store_->load(std::move(fill), std::move(finish));
                     });
  }

  void erase_range(std::string begin, std::string end, Completion<void> completion) override {
    injector_.submit(/*needs_space=*/true, std::move(completion),
                     [this, begin = std::move(begin), end = std::move(end)](auto finish) {
                       store_->erase_range(begin, end, std::move(finish));
                     });
  }

  void purge_replaced_values(Completion<void> completion) override {
    injector_.submit(/*needs_space=*/true, std::move(completion),
                     [this](auto finish) { store_->purge_replaced_values(std::move(finish)); });
  }

  void read(Query query, Completion<void> completion) override {
    injector_.submit(/*needs_space=*/false, std::move(completion),
                     [this, query = std::move(query)](auto finish) mutable {
                       store_->read(std::move(query), std::move(finish));
                     });
  }

 private:
  DiskFaultInjector& injector_;
  std::unique_ptr<KeyValueStore> store_;
};

std::unique_ptr<Disk> DiskFaultInjector::decorate(std::unique_ptr<Disk> disk) {
  return std::make_unique<FaultyDisk>(*this, std::move(disk));
}

std::unique_ptr<KeyValueStore> DiskFaultInjector::decorate(std::unique_ptr<KeyValueStore> store) {
  return std::make_unique<FaultyStore>(*this, std::move(store));
}

}  // namespace quorate
