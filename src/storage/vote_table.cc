#include "storage/vote_table.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxAnnouncedRedoBytes = 2 * kPageBytes;

}  // namespace

VoteTable::VoteTable(NodeContext& context, const PageStore& pages)
    : context_(context), pages_(pages), claims_(context, [this](PageId page, Slot claimant) {
        return build_notice(page, claimant);
      }) {}

VoteReply VoteTable::receive(const VoteRequest& request, const LogProgress& applied,
                             bool may_vote) {
  VoteReply reply{.epoch = request.epoch};
  const auto buffer = std::make_shared<const std::string>(request.attempts);
  for_each_attempt(*buffer, [&](const AttemptRecords& attempt) {
    for (const Record& record : attempt.records) {
      pages_.prefetch(record.page);
    }
  });
  AttemptRecords attempt;
  for (Decoder decoder(*buffer); !decoder.is_at_end();) {
    std::string_view encoded = decoder.get_remainder();
    CHECK(decoder.read(attempt));
    encoded.remove_suffix(decoder.get_remainder().size());

    const AttemptId key(request.epoch, attempt.sequence);
    if (key < AttemptId(applied.position.epoch, applied.low_water_mark)) {
      PROBE("votes.ignored_decided_attempt");
      continue;
    }
    auto [entry, is_new] =
        attempts_.at(request.slot).try_emplace(key, HeldAttempt{buffer, encoded});
    if (is_new) held_bytes_ += encoded.size();
    if (!may_vote) continue;

    if (!entry->second.is_accepted) {
      if (const std::optional<Rejection> rejection = judge(request, attempt)) {
        reply.rejections.push_back(*rejection);
        reply.rejections.back().sequence = attempt.sequence;
        continue;
      }
      // The votes point into this copy.
      entry->second = {.buffer = buffer, .encoded = encoded, .is_accepted = true};
      for (const Record& record : attempt.records) {
        votes_[record.page].push_back(
            {key, record.base_version, request.slot, record.kind, attempt.is_hidden, record.redo});
        claims_.mark_changed(record.page);
      }
    }
    reply.acceptances.push_back(attempt.sequence);
  }
  return reply;
}

std::optional<Rejection> VoteTable::judge(const VoteRequest& request,
                                          const AttemptRecords& attempt) const {
  const Snapshot& floor = pages_.get_floor();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (request.snapshot[slot] < floor[slot]) {
      PROBE("votes.rejected_below_floor");
      return Rejection{.reason = RejectionReason::kBelowFloor, .rival = {slot, floor[slot]}};
    }
  }
  for (const Record& record : attempt.records) {
    if (auto rejection = judge_record(request, attempt.priority, record)) return rejection;
  }
  return std::nullopt;
}

std::optional<Rejection> VoteTable::judge_record(const VoteRequest& request, Priority priority,
                                                 const Record& record) const {
  const auto reject = [&](RejectionReason reason, EntryId rival) {
    return Rejection{.reason = reason, .page = record.page, .rival = rival};
  };
  if (const KnownVersion known = pages_.get_newest_version(record.page);
      known.version > record.base_version) {
    PROBE("votes.rejected_stale_base");
    return reject(RejectionReason::kStaleBase, known.origin);
  }
  if (const auto votes = votes_.find(record.page); votes != votes_.end()) {
    for (const Vote& vote : votes->second) {
      // A writer orders its own reads and writes of a page (W4).
      const bool is_own = vote.slot == request.slot && vote.attempt.epoch == request.epoch;
      const bool are_kinds_conflicting =
          vote.kind == record.kind ? vote.kind == RecordKind::kWrite : !is_own;
      if (vote.base_version == record.base_version && are_kinds_conflicting) {
        PROBE("votes.rejected_conflicting_vote");
        return reject(RejectionReason::kConflictingVote, {.slot = vote.slot});
      }
    }
  }
  if (const auto claimant = claims_.find_older_claimant(record.page, request.slot, priority)) {
    PROBE("votes.rejected_claimed_page");
    return reject(RejectionReason::kClaimed, {.slot = *claimant});
  }
  return std::nullopt;
}

std::optional<std::string_view> VoteTable::find_attempt(Slot slot, Epoch epoch,
                                                        AttemptSequence sequence) const {
  const auto attempt = attempts_.at(slot).find({epoch, sequence});
  if (attempt == attempts_.at(slot).end()) return std::nullopt;
  return attempt->second.encoded;
}

void VoteTable::release(Slot slot, Epoch epoch, AttemptSequence sequence) {
  const auto attempt = attempts_.at(slot).find({epoch, sequence});
  if (attempt != attempts_.at(slot).end()) release(slot, attempt);
}

void VoteTable::release_decided(Slot slot, const LogProgress& applied) {
  const AttemptId first_undecided(applied.position.epoch, applied.low_water_mark);
  HeldAttempts& attempts = attempts_.at(slot);
  for (auto attempt = attempts.begin();
       attempt != attempts.end() && attempt->first < first_undecided;) {
    PROBE("votes.released_by_log");
    attempt = release(slot, attempt);
  }
}

VoteTable::HeldAttempts::iterator VoteTable::release(Slot slot, HeldAttempts::iterator attempt) {
  held_bytes_ -= attempt->second.encoded.size();
  if (attempt->second.is_accepted) {
    for_each_attempt(attempt->second.encoded, [&](const AttemptRecords& decoded) {
      for (const Record& record : decoded.records) {
        const auto votes = votes_.find(record.page);
        votes->second.erase(std::ranges::find_if(votes->second, [&](const Vote& vote) {
          return vote.slot == slot && vote.attempt == attempt->first;
        }));
        if (votes->second.empty()) votes_.erase(votes);
        claims_.mark_changed(record.page);
      }
    });
  }
  return attempts_.at(slot).erase(attempt);
}

bool VoteTable::has_rivals(PageId page, Slot slot) const {
  const auto votes = votes_.find(page);
  return claims_.is_claimed(page) ||
         (votes != votes_.end() &&
          std::ranges::any_of(votes->second, [&](const Vote& vote) { return vote.slot != slot; }));
}

void VoteTable::handle(const AbortNotice& notice) {
  absl::btree_map<PageId, PageVersion> contended_writes;
  HeldAttempts& attempts = attempts_.at(notice.slot);
  for (const AttemptSequence sequence : notice.sequences) {
    const auto attempt = attempts.find({notice.epoch, sequence});
    if (attempt == attempts.end()) continue;
    if (attempt->second.is_accepted) {
      for_each_attempt(attempt->second.encoded, [&](const AttemptRecords& decoded) {
        for (const Record& record : decoded.records) {
          if (record.kind == RecordKind::kWrite && has_rivals(record.page, notice.slot)) {
            contended_writes.try_emplace(record.page, record.base_version);
          }
        }
      });
    }
    release(notice.slot, attempt);
  }
  for (const auto& [page, base_version] : contended_writes) {
    context_.send(context_.get_placement().get_writer_nodes(),
                  RivalAbortNotice{page, notice.slot, base_version});
  }
}

std::optional<TurnNotice> VoteTable::build_notice(PageId page, Slot claimant) const {
  const KnownVersion known = pages_.get_newest_version(page);
  TurnNotice notice{.page = page, .version = known.version, .author = known.origin.slot};
  const auto votes = votes_.find(page);
  if (votes == votes_.end()) return notice;
  for (const Vote& vote : votes->second) {
    if (vote.slot == claimant || vote.base_version < known.version) continue;
    if (vote.kind == RecordKind::kRead) return std::nullopt;
    if (vote.base_version < notice.version) continue;
    // Only the last rival's chain is announced, so the claimant stays at most one turn ahead.
    if (!notice.has_rivals || vote.slot != notice.author || vote.base_version > notice.version) {
      notice.redo_base_version = vote.base_version;
      notice.redo.clear();
    }
    if (vote.is_hidden || notice.redo.size() > kMaxAnnouncedRedoBytes) {
      notice.redo_base_version.reset();
    }
    if (notice.redo_base_version) notice.redo += vote.redo;
    notice.version = vote.base_version + 1;
    notice.author = vote.slot;
    notice.attempt = vote.attempt;
    notice.has_rivals = true;
  }
  return notice;
}

}  // namespace quorate
