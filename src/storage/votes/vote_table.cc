#include "storage/votes/vote_table.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxAnnouncedRedoBytes = 2 * kPageBytes;

}  // namespace

VoteTable::VoteTable(NodeContext& context, const PageStore& pages, const VotingFence& fence)
    : context_(context),
      pages_(pages),
      fence_(fence),
      announcer_(context, [this](PageId page) { return predict_version(page); }),
      claims_(context, announcer_,
              [this](const Claim& claim, Slot claimant) { return build_notice(claim, claimant); }) {
}

std::unique_ptr<VoteTable::HeldAttempt> VoteTable::decode_attempt(Decoder& decoder, Epoch epoch) {
  auto attempt = std::make_unique<HeldAttempt>();
  const std::string_view input = decoder.get_remainder();
  CHECK(decoder.read<AttemptRecords>(*attempt));
  attempt->epoch = epoch;
  attempt->encoded = input.substr(0, input.size() - decoder.get_remainder().size());
  for (Record& record : attempt->records) {
    record.redo = {attempt->encoded.data() + (record.redo.data() - input.data()),
                   record.redo.size()};
  }
  return attempt;
}

void VoteTable::prefetch(const AttemptRecords& attempt) const {
  for (const Record& record : attempt.records) {
    prefetch_memory(record.redo.data(), 1);
    pages_.prefetch(record.page);
    votes_.prefetch(record.page);
  }
}

VoteReply VoteTable::receive(const VoteRequest& request, const LogProgress& applied,
                             bool may_vote) {
  absl::InlinedVector<std::unique_ptr<HeldAttempt>, 64> received;
  for (Decoder decoder(request.attempts); !decoder.is_at_end();) {
    prefetch(*received.emplace_back(decode_attempt(decoder, request.epoch)));
  }
  VoteReply reply{.epoch = request.epoch};
  reply.acceptances.reserve(received.size());
  HeldAttempts& attempts = attempts_.at(request.slot);
  for (std::unique_ptr<HeldAttempt>& attempt : received) {
    const AttemptId key(request.epoch, attempt->sequence);
    if (key < AttemptId(applied.position.epoch, applied.low_water_mark)) {
      PROBE("votes.ignored_decided_attempt");
      continue;
    }
    std::unique_ptr<HeldAttempt>& held = attempts.try_emplace(attempts.end(), key)->second;
    if (!held || !held->is_accepted) {
      held_bytes_.at(request.slot) += attempt->encoded.size() - (held ? held->encoded.size() : 0);
      held = std::move(attempt);
    }
    if (!may_vote) continue;
    if (!held->is_accepted) {
      if (const std::optional<Rejection> rejection = validate_attempt(request, *held)) {
        reply.rejections.emplace_back(*rejection).sequence = held->sequence;
        continue;
      }
      // The writer repeats its request, and learns of the marker by its next sync_logs round.
      if (lacks_marker(request.snapshot, *held)) {
        PROBE("votes.waited_for_marker");
        continue;
      }
      add_votes(request.slot, *held);
    }
    reply.acceptances.push_back(held->sequence);
  }
  return reply;
}

// An aborted entry can survive on a disk. Only a dependency on its marker keeps a rollback or a
// salvage from committing it beside its rival (E1, R5).
bool VoteTable::lacks_marker(const Snapshot& snapshot, const AttemptRecords& attempt) const {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const AbortedPages& aborted = aborted_pages_.at(slot);
    const auto is_aborted = [&](const Record& record) {
      return aborted.pages.contains(record.page);
    };
    if (snapshot[slot] < aborted.marker_index && std::ranges::any_of(attempt.records, is_aborted)) {
      return true;
    }
  }
  return false;
}

void VoteTable::add_votes(Slot slot, HeldAttempt& attempt) {
  attempt.is_accepted = true;
  for (std::uint32_t index = 0; const Record& record : attempt.records) {
    votes_[record.page].push_back({&attempt, record.base_version, index++, slot, record.kind});
    claims_.mark_changed(record.page);
    if (record.kind == RecordKind::kWrite) announcer_.mark_changed(record.page, slot);
  }
}

std::span<const VoteTable::Vote> VoteTable::find_votes(PageId page) const {
  const auto* const votes = votes_.find(page);
  if (votes == nullptr) return {};
  return {votes->data(), votes->size()};
}

std::optional<Rejection> VoteTable::validate_attempt(const VoteRequest& request,
                                                     const AttemptRecords& attempt) const {
  const Snapshot& floor = pages_.get_floor();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (request.snapshot[slot] < floor[slot]) {
      PROBE("votes.rejected_below_floor");
      return Rejection{.reason = RejectionReason::kBelowFloor,
                       .conflicting_entry = {slot, floor[slot]}};
    }
  }
  for (const Record& record : attempt.records) {
    if (auto rejection = validate_record(request, attempt.priority, record)) return rejection;
  }
  return std::nullopt;
}

std::optional<Rejection> VoteTable::validate_record(const VoteRequest& request, Priority priority,
                                                    const Record& record) const {
  const auto reject = [&](RejectionReason reason, EntryId conflicting_entry) {
    return Rejection{.reason = reason, .page = record.page, .conflicting_entry = conflicting_entry};
  };
  if (const KnownVersion known = pages_.get_newest_version(record.page);
      known.version > record.base_version) {
    PROBE("votes.rejected_stale_base");
    return reject(RejectionReason::kStaleBase, known.origin);
  }
  for (const Vote& vote : find_votes(record.page)) {
    if (vote.base_version != record.base_version) continue;
    // A writer orders its own reads and writes of a page (W4).
    const bool is_own = vote.slot == request.slot && vote.attempt->epoch == request.epoch;
    if (vote.kind == record.kind ? vote.kind == RecordKind::kWrite : !is_own) {
      PROBE("votes.rejected_conflicting_vote");
      return reject(RejectionReason::kConflictingVote, {.slot = vote.slot});
    }
  }
  if (const auto claimant = claims_.find_older_claimant(record, request.slot, priority)) {
    PROBE("votes.rejected_claimed_page");
    return reject(RejectionReason::kClaimed, {.slot = *claimant});
  }
  return std::nullopt;
}

const AttemptRecords* VoteTable::find_attempt(Slot slot, Epoch epoch,
                                              AttemptSequence sequence) const {
  const auto attempt = attempts_.at(slot).find({epoch, sequence});
  if (attempt == attempts_.at(slot).end()) return nullptr;
  prefetch_memory(attempt->second.get(), sizeof(HeldAttempt));
  return attempt->second.get();
}

void VoteTable::release(Slot slot, Epoch epoch, AttemptSequence sequence) {
  const auto attempt = attempts_.at(slot).find({epoch, sequence});
  if (attempt != attempts_.at(slot).end()) release(slot, attempt);
}

void VoteTable::release_decided(Slot slot, const LogProgress& applied) {
  const AttemptId first_undecided(applied.position.epoch, applied.low_water_mark);
  HeldAttempts& attempts = attempts_.at(slot);
  AbortedPages& aborted = aborted_pages_.at(slot);
  if (aborted.marker_index > 0 && aborted.marker_index <= pages_.get_floor()[slot]) aborted = {};
  for (auto attempt = attempts.begin();
       attempt != attempts.end() && attempt->first < first_undecided;) {
    PROBE("votes.released_by_log");
    if (attempt->second->is_accepted && attempt->first.epoch < applied.position.epoch) {
      aborted.marker_index = applied.position.index;
      for (const Record& record : attempt->second->records) {
        aborted.pages.insert(record.page);
      }
    }
    attempt = release(slot, attempt);
  }
}

VoteTable::HeldAttempts::iterator VoteTable::release(Slot slot, HeldAttempts::iterator attempt) {
  const HeldAttempt& held = *attempt->second;
  held_bytes_.at(slot) -= held.encoded.size();
  if (held.is_accepted) {
    for (const Record& record : held.records) {
      auto& votes = *votes_.find(record.page);
      votes.erase(std::ranges::find(votes, &held, &Vote::attempt));
      if (votes.empty()) votes_.erase(record.page);
      claims_.mark_changed(record.page);
    }
  }
  return attempts_.at(slot).erase(attempt);
}

void VoteTable::handle(const AbortNotice& notice) {
  absl::btree_map<PageId, PageVersion> announced_writes;
  HeldAttempts& attempts = attempts_.at(notice.slot);
  for (const AttemptSequence sequence : notice.sequences) {
    const auto attempt = attempts.find({notice.epoch, sequence});
    if (attempt == attempts.end()) continue;
    const auto is_announced = [&](const Vote& vote) {
      return vote.attempt == attempt->second.get() && vote.is_announced;
    };
    for (const Record& record : attempt->second->records) {
      if (record.kind == RecordKind::kWrite) announcer_.mark_changed(record.page, notice.slot);
      if (std::ranges::any_of(find_votes(record.page), is_announced)) {
        announced_writes.try_emplace(record.page, record.base_version);
      }
    }
    release(notice.slot, attempt);
  }
  if (announced_writes.empty()) return;
  // These follow the new turn notices, or a writer could speculate on an old one again.
  context_.get_loop().defer([this, slot = notice.slot, writes = std::move(announced_writes)] {
    for (const auto& [page, base_version] : writes) {
      context_.send(context_.get_placement().get_writer_nodes(),
                    ForeignAbortNotice{page, slot, base_version});
    }
  });
}

VersionAnnouncer::Prediction VoteTable::predict_version(PageId page) const {
  PageVersion version = pages_.get_newest_version(page).version;
  std::optional<Slot> author;
  for (const Vote& vote : find_votes(page)) {
    if (vote.kind != RecordKind::kWrite || vote.base_version < version) continue;
    version = vote.base_version + 1;
    author = vote.slot;
  }
  // A reservation lasts until its own attempt has won its votes.
  return {.version = version + claims_.count_reservations(page, author), .author = author};
}

std::optional<TurnNotice> VoteTable::build_notice(const Claim& claim, Slot claimant) const {
  // A notice predicts a vote. A renewal of the claim gets one after the fence is passed.
  if (!fence_.is_passed()) return std::nullopt;
  const PageId page = claim.page;
  const KnownVersion known = pages_.get_newest_version(page);
  TurnNotice notice{.page = page, .version = known.version, .author = known.origin.slot};
  for (const Vote& vote : find_votes(page)) {
    if (vote.slot == claimant || vote.base_version < known.version) continue;
    if (vote.kind == RecordKind::kRead && claim.kind == RecordKind::kRead) continue;
    if (vote.kind == RecordKind::kRead) return std::nullopt;
    if (vote.base_version < notice.version) continue;
    // Only the last rival's chain is announced, so the claimant stays at most one turn ahead.
    if (!notice.is_contended || vote.slot != notice.author || vote.base_version > notice.version) {
      notice.redo_base_version = vote.base_version;
      notice.redo.clear();
    }
    if (vote.attempt->is_hidden || notice.redo.size() > kMaxAnnouncedRedoBytes) {
      notice.redo_base_version.reset();
    }
    if (notice.redo_base_version) {
      notice.redo += vote.attempt->records[vote.record_index].redo;
      vote.is_announced = true;
    }
    notice.version = vote.base_version + 1;
    notice.author = vote.slot;
    notice.attempt = {vote.attempt->epoch, vote.attempt->sequence};
    notice.is_contended = true;
  }
  return notice;
}

}  // namespace quorate
