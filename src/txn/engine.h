#pragma once

#include "runtime/fiber.h"
#include "txn/runner.h"

namespace quorate {

struct EngineOptions {
  std::size_t cache_bytes = std::size_t{1024} << 20U;
};

struct EngineStatus {
  bool is_available = false;
  Epoch epoch = 0;
  std::size_t cache_bytes = 0;
  Snapshot applied;
};

// A writer process below SQL: transactions over the page-level writer.
class Engine final : public TransactionManager, private Writer::Observer {
 public:
  Engine(const Topology& topology, Slot slot, EngineOptions options, EventLoop& loop,
         Network& network);

  // The engine becomes available once it has opened an epoch of its slot.
  void start();

  [[nodiscard]] EngineStatus get_status() const;

  std::unique_ptr<TransactionRunner> create_runner() override;
  [[nodiscard]] bool is_available() const override { return writer_.is_available(); }
  [[nodiscard]] WriterTenure get_tenure() const override {
    return {.slot = writer_.get_slot(), .epoch = writer_.get_epoch()};
  }
  [[nodiscard]] bool has_ended(WriterTenure tenure) const override;
  void set_tree_describer(std::function<std::string(TreeId)> describe) override {
    describe_tree_ = std::move(describe);
  }

 private:
  void handle_page_changes() override { scheduler_.handle_page_changes(); }
  void handle(const TurnNotice& notice) override { scheduler_.handle(notice); }
  void tick() override { scheduler_.tick(); }

  [[noreturn]] void post_separators();

  Writer writer_;
  ContentionScheduler scheduler_;
  SeparatorQueue separators_;
  Runner::TreeDescriber describe_tree_;
  // Last, so that its fibers are unwound first.
  FiberGroup background_fibers_;
};

}  // namespace quorate
