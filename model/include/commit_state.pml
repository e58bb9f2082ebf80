/* Attempts, the contents of the commit logs, and the properties of what they commit. */

mtype = {
  W1, W2, W3_ORDER, W3_CASCADE, W3_APPENDED, W4, W5, W6, W7, W7_SKIP, W8, L4_MARKER,
  W9_WAIT, W9_PAGE, W9_READS, W9_INDIRECT,
  V1, V2_WRITE, V2_READ, V2_EPOCH, V3, V4_TIMEOUT, V4_LOW_WATER_MARK, V4_LATER_EPOCH, V5,
  V6_SYNC, V6_FENCE, C3, M1_ENTRY, M2_ABORT, M4_FLOOR, M4_STAMP, M4_TRIGGER
};

/* How many segment replicas are replaced, at most 2. Membership versions count from 0 here. */
#ifndef REPLACEMENT_COUNT
#define REPLACEMENT_COUNT 0
#endif
/* Whether every writer skips from the first version to the last. */
#ifndef SKIPS_VERSIONS
#define SKIPS_VERSIONS 0
#endif
#define NEXT_VERSION(version) (SKIPS_VERSIONS -> REPLACEMENT_COUNT : (version) + 1)

/* The status of an attempt, as its writer sees it. */
#define NEW 0
#define EXECUTED 1
#define VOTING 2
#define APPENDED 3
#define VALIDATED 4     /* Read-only: has won and released its votes. */
#define ACKNOWLEDGED 5
#define ABORTED 6

/* A page version is identified by its author: 1 + the attempt that wrote it, or 0 initially. */
typedef Attempt {
  byte status;
  byte epoch;
  byte base[PAGE_COUNT];
  byte author[PAGE_COUNT]
};

/* The sets of attempts are cumulative: they describe the log through this entry. Index 0 is the
 * open marker of epoch 1. */
typedef Entry {
  byte epoch = 1;
  bit is_close_marker;
  unsigned stamp : 2;    /* M2: the membership version of its author. */
  byte dependency;       /* The writer's applied index in the other slot's log. */
  byte committed;        /* The attempts in the log. */
  byte below_low_water;  /* The attempts of this epoch below the low-water mark. */
};

#define ENTRY_LIMIT (5 + REPLACEMENT_COUNT)
typedef CommitLog {
  Entry entry[ENTRY_LIMIT + 1];
  byte appended;  /* The last index sent in the newest epoch. */
  byte chosen
};

Attempt attempt[ATTEMPT_COUNT];
CommitLog commit_log[SLOT_COUNT];

#define ENTRY(slot, index) commit_log[slot].entry[index]
#define LAST_ENTRY(slot) ENTRY(slot, commit_log[slot].appended)
#define LAST_CHOSEN_ENTRY(slot) ENTRY(slot, commit_log[slot].chosen)
#define COMMITTED (LAST_CHOSEN_ENTRY(0).committed | LAST_CHOSEN_ENTRY(1).committed)
#define HIGHEST_CHOSEN_STAMP MAX(LAST_CHOSEN_ENTRY(0).stamp, LAST_CHOSEN_ENTRY(1).stamp)
#define AUTHOR_SET(id, page) (BIT(attempt[id].author[page]) >> 1)
#define SOURCES_OF(id) (AUTHOR_SET(id, 0) | AUTHOR_SET(id, 1))

/* ---- Properties ---- */

hidden byte one_commit_per_base, no_lost_update, no_dirty_read, serializable, acknowledged_is_durable,
            aborted_is_not_committed, no_partial_read;
hidden byte first, second, checked_page, visible, unordered, has_predecessor, pass_index, ancestors;

#define WRITES_PAGE(id, page) HAS(written_pages[id], page)
/* `before` read a version of `page` that `after` replaced, directly or not. */
#define READ_BEFORE_WRITE(before, after, page)                 \
  (HAS(PAGES_OF(before), page) && WRITES_PAGE(after, page) &&  \
   attempt[before].base[page] <= attempt[after].base[page])
#define PRECEDES(before, after)                                \
  (before != after && (HAS(SOURCES_OF(after), before) ||       \
                       READ_BEFORE_WRITE(before, after, 0) || READ_BEFORE_WRITE(before, after, 1)))

inline check_page_history(id, page) {
  REQUIRE(no_dirty_read, (AUTHOR_SET(id, page) & ~COMMITTED) == 0);
  REQUIRE(no_lost_update,
          attempt[id].base[page] ==
          (attempt[id].author[page] == 0 -> 0 : attempt[attempt[id].author[page] - 1].base[page] + 1));
  for (second : 0 .. id - 1) {
    REQUIRE(one_commit_per_base,
            !(HAS(visible, second) && WRITES_PAGE(id, page) && WRITES_PAGE(second, page) &&
              attempt[id].base[page] == attempt[second].base[page]))
  }
}

/* A snapshot read includes every write of the attempts that `id` read from, directly or not. */
inline check_snapshot_read(id, page) {
  ancestors = SOURCES_OF(id);
  for (pass_index : 1 .. ATTEMPT_COUNT) {
    for (second : 0 .. ATTEMPT_COUNT - 1) {
      ancestors = ancestors | (HAS(ancestors, second) -> SOURCES_OF(second) : 0);
      REQUIRE(no_partial_read, IMPLIES(HAS(ancestors, second) && WRITES_PAGE(second, page),
                                       attempt[id].base[page] > attempt[second].base[page]))
    }
  }
}

/* The dependency graph is acyclic if removing attempts without predecessors empties it. */
inline check_serializability() {
  unordered = visible;
  for (pass_index : 1 .. ATTEMPT_COUNT) {
    for (second : 0 .. ATTEMPT_COUNT - 1) {
      has_predecessor = false;
      for (first : 0 .. ATTEMPT_COUNT - 1) {
        has_predecessor = has_predecessor || (HAS(unordered, first) && PRECEDES(first, second))
      }
      unordered = (has_predecessor -> unordered : unordered & ~BIT(second))
    }
  }
  REQUIRE(serializable, unordered == 0)
}

/* Checks the committed attempts and the read-only ones whose results were released. */
inline check_history() {
  visible = COMMITTED;
  for (first : 0 .. ATTEMPT_COUNT - 1) {
    REQUIRE(aborted_is_not_committed, !(attempt[first].status == ABORTED && HAS(COMMITTED, first)));
    REQUIRE(acknowledged_is_durable,
            IMPLIES(attempt[first].status == ACKNOWLEDGED && written_pages[first] != 0,
                    HAS(LAST_ENTRY(SLOT_OF(first)).committed, first)));
    visible = visible | ((attempt[first].status == ACKNOWLEDGED && written_pages[first] == 0) << first)
  }
  for (first : 0 .. ATTEMPT_COUNT - 1) {
    for (checked_page : 0 .. PAGE_COUNT - 1) {
      if
      :: HAS(visible, first) && HAS(PAGES_OF(first), checked_page) ->
         check_page_history(first, checked_page)
      :: HAS(visible, first) && HAS(read_pages[first], checked_page) ->
         check_snapshot_read(first, checked_page)
      :: else
      fi
    }
  }
  check_serializability();
  COVER(all_attempts_succeed, visible == BIT(ATTEMPT_COUNT) - 1)
}

/* ---- The contents of a log ---- */

inline add_entry(slot, entry_epoch, closes, dependency_index, attempts, low_water) {
  assert(commit_log[slot].appended < ENTRY_LIMIT);
  ENTRY(slot, commit_log[slot].appended + 1).committed = LAST_ENTRY(slot).committed | (attempts);
  ENTRY(slot, commit_log[slot].appended + 1).stamp = LAST_ENTRY(slot).stamp;
  commit_log[slot].appended++;
  LAST_ENTRY(slot).epoch = entry_epoch;
  LAST_ENTRY(slot).is_close_marker = closes;
  LAST_ENTRY(slot).dependency = dependency_index;
  LAST_ENTRY(slot).below_low_water = low_water
}

/* Discards the unchosen entries and continues the log with the marker of `marker_epoch`. */
inline add_marker(slot, marker_epoch, closes) {
  COVER(appended_attempt_discarded, LAST_ENTRY(slot).committed != LAST_CHOSEN_ENTRY(slot).committed);
  do
  :: commit_log[slot].appended > commit_log[slot].chosen ->
     LAST_ENTRY(slot).epoch = 1;
     LAST_ENTRY(slot).is_close_marker = false;
     LAST_ENTRY(slot).stamp = 0;
     LAST_ENTRY(slot).dependency = 0;
     LAST_ENTRY(slot).committed = 0;
     LAST_ENTRY(slot).below_low_water = 0;
     commit_log[slot].appended--
  :: else -> break
  od;
  add_entry(slot, marker_epoch, closes, 0, 0, 0)
}
