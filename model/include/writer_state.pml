/* What a writer process knows. */

/* Whether writers build on each other's undecided versions (W9). */
#ifndef SPECULATES
#define SPECULATES 0
#endif

typedef Writer {
  byte epoch;  /* The epoch that it believes it owns, or 0. */
  byte applied[SLOT_COUNT];
#if SPECULATES
  byte speculated_author[PAGE_COUNT];  /* 0 without a speculation. */
  byte speculated_version[PAGE_COUNT];
#endif
  unsigned version : 2;
  bit needs_opening_sync
};

Writer writer[WRITER_COUNT];

#define IS_UNAPPENDED(id) (attempt[id].status == EXECUTED || attempt[id].status == VOTING)
#define IS_UNDECIDED(id) (attempt[id].status == VOTING || attempt[id].status == APPENDED)
#define HAS_SENT_ABORT_NOTICE(id)                                     \
  (attempt[id].status == ABORTED || attempt[id].status == VALIDATED || \
   (attempt[id].status == ACKNOWLEDGED && written_pages[id] == 0))
