/* W16: when a transaction loses on one page, no-op attempts replace its records on the others, so
 * that its successors there keep their votes. An *emptied* record below is such a no-op attempt.
 * journal/decisions/emptied-records.md explains the rules.
 *
 * The pages have contents here. One leaf holds at most two of three keys, and a split moves the
 * last key to a new page. Each attempt has one record on these pages, with any operation. It also
 * stands for records on other pages, on which it may lose at any time.
 *
 * A quorum is one step, whose condition is what votes.pml checks of V1 to V6. */

#include "include/common.pml"

mtype = {
  EMPTY_QUORUM, EMPTY_VOTES_AGAIN, EMPTY_W4, CHAIN, ORDER, KEY, ERASED_KEY, SPACE, NEW_PAGE,
  MOVED_KEY, MOVED_ERASURE, W9_PAGE, SPLIT_CONTENTS
};

/* The attempts of writer 0. Writer 1 has the remaining ones. */
#ifndef CHAIN_LENGTH
#define CHAIN_LENGTH 2
#endif
#ifndef RIVAL_COUNT
#define RIVAL_COUNT 1
#endif
#ifndef SPECULATES
#define SPECULATES 0
#endif
#ifndef REPEATS_SPLITS
#define REPEATS_SPLITS 0
#endif
#define ATTEMPT_COUNT (CHAIN_LENGTH + RIVAL_COUNT)
#define WRITER_OF(id) ((id) >= CHAIN_LENGTH)

#define KEY_COUNT 3
#define MOVED 2
#define CAPACITY 2
/* Page 0 is the initial leaf. */
#define PAGE_SPLIT_OFF_BY(id) (1 + (id))

#define ABSENT 0
#define INITIAL 1
#define VALUE_OF(id) (2 + (id))

#define READ 0
#define INSERT 1
#define UPDATE 2
#define ERASE 3
#define SPLIT 4

/* The status of a record. */
#define NEW 0
#define VOTING 1
#define APPENDED 2
#define CHOSEN 3
#define DROPPED 4

typedef Attempt {
  unsigned status : 3;
  unsigned operation : 3;
  unsigned key : 2;
  unsigned page : 3;
  unsigned base : 3;
  bit has_quorum;
  bit is_aborted;            /* The record is emptied, unless it is dropped. */
  unsigned read_value : 3;   /* Of `key`. A split copies it to the new page. */
  byte sources;              /* The author of its page, and speculations. */
  byte entry_dependencies
};

Attempt attempt[ATTEMPT_COUNT];
byte applied[2];
byte speculated;  /* The attempts of writer 0 whose held redo writer 1 has built on. */

hidden byte other, step, undecided, voting, chosen, aborted;

inline classify_attempts(owner) {
  undecided = 0;
  voting = 0;
  chosen = 0;
  for (other : 0 .. ATTEMPT_COUNT - 1) {
    chosen = chosen | ((attempt[other].status == CHOSEN) << other);
    if
    :: WRITER_OF(other) == owner && attempt[other].status >= VOTING &&
       attempt[other].status <= CHOSEN && !HAS(applied[owner], other) ->
       undecided = undecided | BIT(other);
       voting = voting | ((attempt[other].status == VOTING) << other)
    :: else
    fi
  }
}

/* ---- Pages ---- */

hidden byte value[KEY_COUNT];
hidden byte version, sibling, is_valid;

#define ENTRY_COUNT ((value[0] != ABSENT) + (value[1] != ABSENT) + (value[2] != ABSENT))
#define WRITES(id, page_id) (attempt[id].page == page_id && attempt[id].operation != READ)

/* Redo addresses entries by key. */
inline apply_redo(id) {
  if
  :: attempt[id].operation == SPLIT -> value[MOVED] = ABSENT; sibling = PAGE_SPLIT_OFF_BY(id)
  :: else ->
     is_valid = is_valid && (value[attempt[id].key] == ABSENT) == (attempt[id].operation == INSERT);
     value[attempt[id].key] = (attempt[id].operation == ERASE -> ABSENT : VALUE_OF(id));
     is_valid = is_valid && ENTRY_COUNT <= CAPACITY
  fi
}

/* Applies the records of `attempts` to page_id. It applies the redo of `unemptied` in any case. */
inline build_page(page_id, attempts, unemptied) {
  value[0] = (page_id == 0 -> INITIAL : ABSENT);
  value[1] = ABSENT;
  value[MOVED] = (page_id == 0 -> INITIAL : attempt[MAX(page_id, 1) - 1].read_value);
  version = 0;
  sibling = 0;
  is_valid = true;
  for (step : 1 .. ATTEMPT_COUNT) {
    for (other : 0 .. ATTEMPT_COUNT - 1) {
      if
      :: HAS(attempts, other) && WRITES(other, page_id) && attempt[other].base == version ->
         version++;
         if :: !attempt[other].is_aborted || HAS(unemptied, other) -> apply_redo(other) :: else fi
      :: else
      fi
    }
  }
}

hidden byte leaf;
inline find_leaf(searched_key, attempts, unemptied) {
  leaf = 0;
  build_page(leaf, attempts, unemptied);
  if
  :: searched_key == MOVED && sibling != 0 -> leaf = sibling; build_page(leaf, attempts, unemptied)
  :: else
  fi
}

/* ---- Properties ---- */

/* The result of the committed transactions, in the order of their commits. */
byte expected_value[KEY_COUNT] = { INITIAL, ABSENT, INITIAL };

hidden byte one_commit_per_version, reads_are_current, redo_applies, pages_match_commits, checked_key;

inline choose_entry() {
  build_page(attempt[id].page, chosen, 0);
  REQUIRE(one_commit_per_version, attempt[id].operation == READ || attempt[id].base == version);
  attempt[id].status = CHOSEN;
  if
  :: attempt[id].is_aborted
  :: else ->
     REQUIRE(reads_are_current, attempt[id].operation == SPLIT ||
                                attempt[id].read_value == expected_value[attempt[id].key]);
     if
     :: attempt[id].operation == ERASE -> expected_value[attempt[id].key] = ABSENT
     :: attempt[id].operation == INSERT || attempt[id].operation == UPDATE ->
        expected_value[attempt[id].key] = VALUE_OF(id)
     :: else
     fi;
     if
     :: id > 0 && id < CHAIN_LENGTH && attempt[0].is_aborted && attempt[0].status == CHOSEN ->
        COVER(successor_survives_erase, attempt[0].operation == ERASE);
        COVER(successor_survives_split, attempt[0].operation == SPLIT);
        COVER(split_survives_loser, attempt[id].operation == SPLIT)
     :: else
     fi
  fi;
  for (checked_key : 0 .. KEY_COUNT - 1) {
    find_leaf(checked_key, (chosen | BIT(id)), 0);
    REQUIRE(redo_applies, is_valid);
    REQUIRE(pages_match_commits, value[checked_key] == expected_value[checked_key])
  }
}

/* ---- Writers ---- */

hidden byte pending;

inline find_sources() {
  attempt[id].sources = (WRITER_OF(id) == 1 -> speculated : 0);
  for (other : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: HAS(undecided, other) && attempt[id].page == PAGE_SPLIT_OFF_BY(other) && !REMOVED(NEW_PAGE) ->
       attempt[id].sources = attempt[id].sources | BIT(other)
    :: else
    fi
  }
}

/* Executes and binds in one step (W1). It does nothing if the operation does not suit the page. */
inline execute() {
  classify_attempts(WRITER_OF(id));
  pending = (WRITER_OF(id) == 1 -> speculated : 0);
  find_leaf(key, (applied[WRITER_OF(id)] | undecided | pending), pending);
  if
  :: operation == READ || operation == SPLIT && key == MOVED && leaf == 0 ||
     operation == INSERT && value[key] == ABSENT && ENTRY_COUNT < CAPACITY ||
     (operation == UPDATE || operation == ERASE) && value[key] != ABSENT ->
     attempt[id].status = VOTING;
     attempt[id].operation = operation;
     attempt[id].key = key;
     attempt[id].page = leaf;
     attempt[id].base = version;
     attempt[id].read_value = value[key];
     find_sources()
  :: else
  fi
}

/* V1 accepts any base that no chosen record has. V2 rejects a conflicting vote on the same base. */
hidden byte is_accepted;
inline collect_votes() {
  is_accepted = true;
  for (other : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: other != id && attempt[other].page == attempt[id].page && attempt[other].base == attempt[id].base ->
       if
       :: attempt[other].status == CHOSEN -> is_accepted = is_accepted && attempt[other].operation == READ
       :: attempt[other].status != CHOSEN && attempt[other].has_quorum &&
          !(attempt[other].is_aborted && REMOVED(EMPTY_VOTES_AGAIN)) ->
          is_accepted = is_accepted &&
              ((attempt[other].operation == READ) == (attempt[id].operation == READ) ->
                   attempt[id].operation == READ : WRITER_OF(other) == WRITER_OF(id))
       :: else
       fi
    :: else
    fi
  }
  attempt[id].has_quorum = is_accepted
}

/* The record leaves its page's chain, and its votes are released. */
inline drop_record(dropped) {
  attempt[dropped].status = DROPPED;
  attempt[dropped].has_quorum = false;
  attempt[dropped].is_aborted = true;
  attempt[dropped].operation = 0;
  attempt[dropped].key = 0;
  attempt[dropped].page = 0;
  attempt[dropped].base = 0;
  attempt[dropped].read_value = 0;
  attempt[dropped].sources = 0
}

/* Drops the voting records of `owner` on page_id, from first_id on. */
hidden byte lost_page;
inline lose_page(owner, page_id, first_id) {
  classify_attempts(owner);
  lost_page = page_id;
  for (other : first_id .. ATTEMPT_COUNT - 1) {
    if :: HAS(voting, other) && attempt[other].page == lost_page -> drop_record(other) :: else fi
  }
}

/* The abort notice releases the votes, and the no-op attempt starts without any. */
inline empty_record(emptied) {
  attempt[emptied].is_aborted = true;
  attempt[emptied].has_quorum = attempt[emptied].has_quorum && REMOVED(EMPTY_VOTES_AGAIN)
}

#define COMPARES_KEY(id)                                                                   \
  (attempt[id].operation == SPLIT ->                                                       \
     (attempt[id].read_value == ABSENT -> !REMOVED(MOVED_ERASURE) : !REMOVED(MOVED_KEY)) : \
     (attempt[id].read_value == ABSENT -> !REMOVED(ERASED_KEY) : !REMOVED(KEY)))

/* Predecessors have lower ids, so one pass is enough. A writer knows only its own aborts. The first
 * version of a new page is never emptied, so the records after it are dropped. */
hidden byte successor, owner_id, moved_value;
inline abort_dependents() {
  aborted = 0;
  for (successor : 0 .. ATTEMPT_COUNT - 1) {
    aborted = (successor == CHAIN_LENGTH -> 0 : aborted);
    if
    :: aborted != 0 && attempt[successor].status == VOTING && !attempt[successor].is_aborted ->
       owner_id = WRITER_OF(successor);
       classify_attempts(owner_id);
       pending = (owner_id == 1 -> speculated : 0);
       build_page(attempt[successor].page,
                  (applied[owner_id] | pending | undecided & (BIT(successor) - 1)), pending);
       moved_value = value[MOVED];
       /* A split changes no key, so the no-op attempt that repeats it is the same record without votes. */
       if
       :: REPEATS_SPLITS && attempt[successor].operation == SPLIT && moved_value != attempt[successor].read_value ->
          COVER(split_repeated, true);
          attempt[successor].has_quorum = attempt[successor].has_quorum && REMOVED(SPLIT_CONTENTS);
          attempt[successor].read_value = (REMOVED(SPLIT_CONTENTS) -> attempt[successor].read_value : moved_value);
          value[MOVED] = attempt[successor].read_value
       :: else
       fi;
       if
       :: (attempt[successor].sources & aborted) != 0 ||
          value[attempt[successor].key] != attempt[successor].read_value && COMPARES_KEY(successor) ||
          attempt[successor].operation == INSERT && ENTRY_COUNT == CAPACITY && !REMOVED(SPACE) ->
          empty_record(successor)
       :: else
       fi
    :: else
    fi;
    if
    :: attempt[successor].status == VOTING && attempt[successor].is_aborted &&
       (attempt[successor].operation == READ || HAS(aborted << 1, attempt[successor].page)) ->
       drop_record(successor)
    :: else
    fi;
    aborted = aborted | (attempt[successor].is_aborted << successor)
  }
}

/* W2 to W4 for each page, and W9. They hold for an emptied record too. */
hidden byte may_append;
inline append_entry() {
  classify_attempts(WRITER_OF(id));
  may_append = (attempt[id].has_quorum || attempt[id].is_aborted && REMOVED(EMPTY_QUORUM)) &&
               (attempt[id].sources & (WRITER_OF(id) == 1 -> voting | speculated : voting)) == 0;
  for (other : 0 .. id - 1) {
    may_append = may_append &&
        (!HAS(voting, other) || attempt[other].page != attempt[id].page ||
         (attempt[other].operation == READ ->
              attempt[id].operation == READ || attempt[id].is_aborted && REMOVED(EMPTY_W4) : REMOVED(ORDER)))
  }
  if
  :: may_append ->
     attempt[id].status = APPENDED;
     attempt[id].sources = 0;
     attempt[id].entry_dependencies = applied[WRITER_OF(id)] | undecided & ~voting
  :: else
  fi
}

/* S1, W7 and W9. */
inline apply_entry() {
  applied[owner] = applied[owner] | BIT(id);
  if
  :: owner == 1 && HAS(speculated, id) && (!attempt[id].is_aborted || REMOVED(W9_PAGE)) ->
     speculated = speculated & ~BIT(id);
     COVER(speculation_confirmed, attempt[ATTEMPT_COUNT - 1].status == VOTING)
  :: else ->
     if
     :: owner != WRITER_OF(id) && attempt[id].operation != READ ->
        lose_page(owner, attempt[id].page, 0);
        if
        :: owner == 1 && speculated != 0 ->
           COVER(speculation_emptied, HAS(speculated, id));
           speculated = 0;
           for (other : CHAIN_LENGTH .. ATTEMPT_COUNT - 1) {
             if :: attempt[other].status == VOTING -> drop_record(other) :: else fi
           }
        :: else
        fi
     :: else
     fi
  fi
}

/* A turn notice has the redo as the replicas hold it, even if its author has emptied the record. */
inline speculate() {
  classify_attempts(1);
  build_page(0, (applied[1] | speculated), speculated);
  speculated = speculated | ((undecided == 0 && attempt[id].base == version) << id)
}

active proctype CommitProcess() {
  byte id, owner, key, operation;
  do
  :: atomic {
       select (id : 0 .. ATTEMPT_COUNT - 1);
       if
       :: attempt[id].status == NEW && (id == 0 || id == CHAIN_LENGTH || attempt[id - 1].status != NEW) ->
          select (key : 0 .. KEY_COUNT - 1);
          select (operation : READ .. SPLIT);
          skip;
          d_step { execute(); skip }
       :: d_step { attempt[id].status == VOTING && !attempt[id].has_quorum -> collect_votes() }
       :: d_step { attempt[id].status == VOTING && !attempt[id].is_aborted -> empty_record(id) }
       :: d_step {
            attempt[id].status == VOTING ->
            if :: REMOVED(CHAIN) -> drop_record(id) :: else -> lose_page(WRITER_OF(id), attempt[id].page, id) fi;
            skip
          }
       :: d_step { attempt[id].status == VOTING -> append_entry(); skip }
       :: d_step {
            attempt[id].status == APPENDED ->
            classify_attempts(0);
            if :: (attempt[id].entry_dependencies & ~chosen) == 0 -> choose_entry() :: else fi;
            skip
          }
       :: attempt[id].status == CHOSEN ->
          select (owner : 0 .. (RIVAL_COUNT > 0));
          skip;
          d_step {
            if
            :: !HAS(applied[owner], id) && (attempt[id].entry_dependencies & ~applied[owner]) == 0 -> apply_entry()
            :: else
            fi;
            skip
          }
       :: d_step { SPECULATES && id < CHAIN_LENGTH && attempt[id].has_quorum && WRITES(id, 0) -> speculate() }
       :: else
       fi;
       d_step { abort_dependents(); id = 0; owner = 0; key = 0; operation = 0 }
     }
  od
}
