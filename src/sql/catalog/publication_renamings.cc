#include "sql/catalog/publication_renamings.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/codec.h"
#include "sql/catalog/catalog_codec.h"

namespace quorate {
namespace {

// Two successive versions of a table that differ only in the name of one publication. A move of the
// table between two publications leaves such a pair too.
struct RenamingCandidate {
  PublicationRenaming renaming;
  ObjectId previous_version_id = 0;
  ObjectId table_id = 0;
  // The tables whose latest version then had the new name without the old one.
  std::set<ObjectId> new_name_table_ids;
};

struct StoredVersion {
  ObjectId id = 0;
  PublishedTable description;
};

bool has_entry(const PublishedTable& version, std::string_view name) {
  return std::ranges::count(version.publications, name, &TablePublication::name) > 0;
}

// Returns whether version has an entry for old_name.
bool add_new_name(PublishedTable& version, std::string_view old_name, const std::string& new_name) {
  std::vector<TablePublication>& entries = version.publications;
  for (TablePublication alias : std::vector(entries)) {
    if (alias.name != old_name) continue;
    alias.name = new_name;
    // An earlier publication of that name can have had another definition. The last entry of a
    // name belongs to its newest holder.
    std::erase_if(entries,
                  [&](const TablePublication& entry) { return encode(entry) == encode(alias); });
    entries.push_back(std::move(alias));
  }
  return has_entry(version, old_name);
}

std::optional<PublicationRenaming> find_changed_name(PublishedTable previous,
                                                     const StoredVersion& version) {
  const std::vector<TablePublication>& entries = version.description.publications;
  const auto [old_entry, new_entry] = std::ranges::mismatch(
      previous.publications, entries, {}, &TablePublication::name, &TablePublication::name);
  if (previous.has_new_names || old_entry == previous.publications.end() ||
      new_entry == entries.end()) {
    return std::nullopt;
  }
  std::string old_name = std::exchange(old_entry->name, new_entry->name);
  if (encode_published_table(previous) != encode_published_table(version.description))
    return std::nullopt;
  return PublicationRenaming{std::move(old_name), new_entry->name, version.id};
}

Result<std::vector<RenamingCandidate>> list_renaming_candidates(Transaction& transaction) {
  std::vector<RenamingCandidate> candidates;
  // By table id.
  std::map<ObjectId, StoredVersion> latest_versions;
  ObjectId last_changed_id = 0;
  for (const ObjectId id : TRY(list_published_table_ids(transaction))) {
    TRY(transaction.check_for_interrupt());
    StoredVersion version{id, TRY(read_published_table(transaction, id))};
    StoredVersion& previous = latest_versions[version.description.table.id];
    const auto renaming = find_changed_name(previous.description, version);
    // One statement gives consecutive ids to the versions of all tables of its publication.
    if (renaming && (std::exchange(last_changed_id, id) + 1 != id ||
                     candidates.back().renaming.old_name != renaming->old_name)) {
      RenamingCandidate& candidate =
          candidates.emplace_back(*renaming, previous.id, version.description.table.id);
      for (const auto& [table_id, latest] : latest_versions) {
        if (has_entry(latest.description, renaming->new_name) &&
            !has_entry(latest.description, renaming->old_name)) {
          candidate.new_name_table_ids.insert(table_id);
        }
      }
    }
    previous = std::move(version);
  }
  return candidates;
}

// Returns the id of the member of publication that lists the table of candidate. ADD TABLE and
// SET TABLE allocate it, and a renaming keeps it.
std::optional<ObjectId> find_member_id(const PublicationSchema& publication,
                                       const RenamingCandidate& candidate) {
  const auto member =
      std::ranges::find(publication.members, candidate.table_id, &PublicationMember::object_id);
  return member == publication.members.end() ? std::nullopt : std::optional(member->id);
}

// Returns whether the table of candidate has joined publication between its two versions, when that
// had other tables. Without them, the member can come from a SET TABLE that has changed nothing.
bool has_gained_table(const PublicationSchema& publication, const RenamingCandidate& candidate) {
  const std::optional<ObjectId> member_id = find_member_id(publication, candidate);
  return member_id > candidate.previous_version_id &&
         member_id < candidate.renaming.first_version_id &&
         (!candidate.new_name_table_ids.empty() || std::ranges::any_of(
                                                       publication.members,
                                                       [&](const PublicationMember& member) {
                                                         return member.id <
                                                                candidate.previous_version_id;
                                                       }));
}

// Returns whether publication, which had the new name after candidate, cannot have had the old one.
bool contradicts_renaming(const Catalog& catalog, const PublicationSchema& publication,
                          const RenamingCandidate& candidate) {
  return publication.id > candidate.previous_version_id ||
         has_gained_table(publication, candidate) ||
         std::ranges::any_of(publication.members, [&](const PublicationMember& member) {
           // A partitioned member need not have an entry.
           const auto* table = catalog.find_object<TableSchema>(member.object_id);
           return table != nullptr && !table->partitioning &&
                  member.id < candidate.renaming.first_version_id &&
                  candidate.new_name_table_ids.contains(table->id);
         });
}

}  // namespace

Result<std::vector<PublicationRenaming>> infer_legacy_renamings(Transaction& transaction,
                                                                const Catalog& catalog) {
  // By the name that each had after the current candidate.
  std::map<std::string, const PublicationSchema*> publications;
  for (const PublicationSchema* publication : catalog.list_objects<PublicationSchema>()) {
    publications[publication->name] = publication;
  }
  const std::vector<RenamingCandidate> candidates = TRY(list_renaming_candidates(transaction));
  std::vector<PublicationRenaming> renamings;
  for (const RenamingCandidate& candidate : candidates | std::views::reverse) {
    const PublicationRenaming& renaming = candidate.renaming;
    const PublicationSchema*& new_holder = publications[renaming.new_name];
    const PublicationSchema*& old_holder = publications[renaming.old_name];
    if (new_holder == nullptr || contradicts_renaming(catalog, *new_holder, candidate)) continue;
    // An older holder of the old name can have taken it afterwards, by a renaming without tables.
    const std::optional<ObjectId> member_id = find_member_id(*new_holder, candidate);
    const bool has_kept_table = member_id && *member_id < candidate.previous_version_id;
    if (!has_kept_table && old_holder != nullptr && old_holder->id < renaming.first_version_id)
      continue;
    old_holder = std::exchange(new_holder, nullptr);
    renamings.push_back(renaming);
  }
  std::ranges::reverse(renamings);
  return renamings;
}

bool apply_legacy_renamings(std::span<const PublicationRenaming> renamings, ObjectId version_id,
                            PublishedTable& version) {
  if (version.has_new_names) return false;
  bool has_changed = false;
  for (const PublicationRenaming& renaming : renamings) {
    if (version_id < renaming.first_version_id)
      has_changed |= add_new_name(version, renaming.old_name, renaming.new_name);
  }
  return has_changed;
}

Result<void> add_name_to_stored_versions(Transaction& transaction, const Catalog& catalog,
                                         std::string_view old_name, const std::string& new_name) {
  // They cannot be inferred from the changed versions, so this stores their names too.
  const std::vector<PublicationRenaming> renamings =
      TRY(infer_legacy_renamings(transaction, catalog));
  for (const ObjectId id : TRY(list_published_table_ids(transaction))) {
    PublishedTable version = TRY(read_published_table(transaction, id));
    const bool has_legacy_renaming = apply_legacy_renamings(renamings, id, version);
    if (!add_new_name(version, old_name, new_name) && !has_legacy_renaming) continue;
    version.has_new_names = true;
    TRY(write_published_table(transaction, id, version));
  }
  return {};
}

}  // namespace quorate
