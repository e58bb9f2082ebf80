#include "cli/repository/restored_catalog.h"

#include "btree/tree_cursor.h"
#include "cli/repository/volume_client.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(30);

class RestoredPageReader final : public TreeReader {
 public:
  RestoredPageReader(ControlClient& client, const ClusterConfig& config, const Placement& placement)
      : client_(client), config_(config), placement_(placement) {}

  Result<PageHandle> read_page(PageId id) override {
    Result<RestoredPageReply> reply;
    for (const NodeConfig& node : config_.nodes) {
      if (!placement_.stores_page(node.id, id)) continue;
      auto reports =
          client_.call_nodes({{node, {.backup = RestoredPageRequest{id}}}}, kReadTimeout);
      reply = take_reply<RestoredPageReply>(node, reports.front());
      if (reply) break;
    }
    const RestoredPageReply restored = TRY(std::move(reply));
    PageHandle page{
        .id = id, .version = restored.version, .image = create_empty_page(), .is_committed = true};
    TRY(apply_redo(make_exclusive(page.image), restored.image));
    return page;
  }

  void prefetch_pages(std::span<const PageId> /*ids*/) override {}

 private:
  ControlClient& client_;
  const ClusterConfig& config_;
  const Placement& placement_;
};

class CatalogCursor final : public Cursor {
 public:
  explicit CatalogCursor(TreeReader& reader)
      : cursor_(reader, kCatalogTree, get_catalog_object_range(), ScanDirection::kForward) {}

  Result<bool> advance() override {
    return cursor_.advance([](const PageHandle& /*leaf*/) {});
  }
  [[nodiscard]] std::string_view get_key() const override { return cursor_.get_key(); }
  [[nodiscard]] std::string_view get_value() const override { return cursor_.get_value(); }

 private:
  TreeCursor cursor_;
};

}  // namespace

Result<bool> has_restored_role(ControlClient& client, const ClusterConfig& config,
                               const Placement& placement, std::string_view role_name) {
  RestoredPageReader reader(client, config, placement);
  CatalogCursor cursor(reader);
  const Catalog::ObjectMap objects = TRY(read_catalog_objects(cursor));
  return std::ranges::any_of(objects, [&](const auto& entry) {
    const auto* const role = std::get_if<RoleSchema>(entry.second.get());
    return role != nullptr && role->name == role_name;
  });
}

}  // namespace quorate
