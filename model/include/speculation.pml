/* Speculation (W9). Two attempts never produce the same page here, so equal pages have one author. */

#if SPECULATES == 0

#define SPECULATED_ATTEMPTS 0
inline include_speculation() { skip }
inline settle_speculations(is_skip) { skip }

#else

#define SPECULATED_AUTHOR(page) THIS_WRITER.speculated_author[page]
#define SPECULATED_ATTEMPTS ((BIT(SPECULATED_AUTHOR(0)) | BIT(SPECULATED_AUTHOR(1))) >> 1)

/* Follows find_newest_version. */
inline include_speculation() {
  if
  :: SPECULATED_AUTHOR(page) != 0 && THIS_WRITER.speculated_version[page] > newest_version ->
     newest_version = THIS_WRITER.speculated_version[page];
     newest_author = SPECULATED_AUTHOR(page)
  :: else
  fi
}

/* Safety does not depend on the rival's votes, so any attempt that a replica may have seen will do. */
#define MAY_SPECULATE(page) \
  (!IS_OWN(id) && IS_UNDECIDED(id) && WRITES_PAGE(id, page) && SPECULATED_AUTHOR(page) == 0)

inline start_speculation(speculated_page) {
  page = speculated_page;
  classify_own_attempts();
  find_newest_version(APPLIED_COMMITS);
  is_allowed = newest_version == attempt[id].base[page];
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    is_allowed = is_allowed && !(HAS(undecided, scanned) && HAS(PAGES_OF(scanned), page))
  }
  SPECULATED_AUTHOR(page) = (is_allowed -> id + 1 : 0);
  THIS_WRITER.speculated_version[page] = (is_allowed -> newest_version + 1 : 0)
}

hidden byte settled_page, dependent, dependents, is_stale;

/* Sets is_stale to whether a page that `dependent` only read has a later committed version. */
inline check_snapshot_reads() {
  is_stale = false;
  for (page : 0 .. PAGE_COUNT - 1) {
    find_newest_version(APPLIED_COMMITS);
    is_stale = is_stale ||
               (HAS(read_pages[dependent], page) && newest_version > attempt[dependent].base[page])
  }
}

inline end_speculation(is_confirmed) {
  dependents = 0;
  for (dependent : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: writer_of[dependent] == owner && IS_UNAPPENDED(dependent) &&
       (attempt[dependent].author[settled_page] == SPECULATED_AUTHOR(settled_page) ||
        ((SOURCES_OF(dependent) & dependents) != 0 && !REMOVED(W9_INDIRECT))) ->
       dependents = dependents | BIT(dependent);
       check_snapshot_reads();
       COVER(speculation_refuted, !is_confirmed);
       COVER(speculation_confirmed_after_votes,
             is_confirmed && !is_stale && ACCEPTANCE_COUNT(dependent) == QUORUM);
       COVER(partial_read_aborted, is_confirmed && is_stale);
       if
       :: !is_confirmed || (is_stale && !REMOVED(W9_READS)) -> set_final_status(dependent, ABORTED)
       :: else
       fi
    :: else
    fi
  }
  SPECULATED_AUTHOR(settled_page) = 0;
  THIS_WRITER.speculated_version[settled_page] = 0
}

/* After an entry. The commit that confirms a speculation is no conflict (W7). */
inline settle_speculations(is_skip) {
  for (settled_page : 0 .. PAGE_COUNT - 1) {
    if
    :: SPECULATED_AUTHOR(settled_page) != 0 && HAS(changed_pages, settled_page) ->
       is_allowed = !is_skip &&
                    (HAS(applied_attempts, SPECULATED_AUTHOR(settled_page) - 1) || REMOVED(W9_PAGE));
       changed_pages = changed_pages & ~(is_allowed << settled_page);
       end_speculation(is_allowed)
    :: else
    fi
  }
  skip
}

/* `id` is the rival's attempt. A speculation may time out at any time. */
inline step_speculation() {
  if
  :: d_step { MAY_SPECULATE(0) -> start_speculation(0) }
  :: d_step { MAY_SPECULATE(1) -> start_speculation(1) }
  :: d_step { SPECULATED_AUTHOR(0) == id + 1 -> settled_page = 0; end_speculation(false) }
  :: d_step { SPECULATED_AUTHOR(1) == id + 1 -> settled_page = 1; end_speculation(false) }
  :: else
  fi
}

#endif
