/* The transactions of the vote models. -DSCENARIO=<name> selects a table with one column per
 * attempt. A writer binds its attempts in table order, so the column is also the sequence. */

#define PAGE_COUNT 2
#define SLOT_COUNT 2
#define X 1
#define Y 2
#define XY 3

#define RIVALS 1
#define CHAIN 2
#define TWO_CHAINS 3
#define WRITE_SKEW 4
#define OWN_OVERWRITE 5
#define READ_ONLY_CHAIN 6
#define DEPOSED_READER 7
#define TWO_PAGES 8
#define SPECULATION 9
#define SPECULATIVE_CHAIN 10

#if SCENARIO == RIVALS
/* Two writers write one page. */
#define ATTEMPT_COUNT 2
#define WRITERS { 0, 1 }
#define WRITES { X, X }
#define VALIDATES { 0, 0 }
#elif SCENARIO == CHAIN
/* Writer 0 may build on its own undecided attempt, or retry. */
#define ATTEMPT_COUNT 3
#define WRITERS { 0, 0, 1 }
#define WRITES { X, X, X }
#define VALIDATES { 0, 0, 0 }
#elif SCENARIO == TWO_CHAINS
#define ATTEMPT_COUNT 4
#define WRITERS { 0, 0, 1, 1 }
#define WRITES { X, X, X, X }
#define VALIDATES { 0, 0, 0, 0 }
#elif SCENARIO == WRITE_SKEW
#define ATTEMPT_COUNT 2
#define WRITERS { 0, 1 }
#define WRITES { Y, X }
#define VALIDATES { X, Y }
#elif SCENARIO == OWN_OVERWRITE
/* Attempt 1 overwrites the page that attempt 0 validated, and writer 1 reads both pages. */
#define ATTEMPT_COUNT 3
#define WRITERS { 0, 0, 1 }
#define WRITES { Y, X, 0 }
#define VALIDATES { X, 0, XY }
#elif SCENARIO == READ_ONLY_CHAIN
/* A read-only transaction may read its writer's undecided attempt. */
#define ATTEMPT_COUNT 3
#define WRITERS { 0, 0, 1 }
#define WRITES { X, 0, Y }
#define VALIDATES { 0, XY, X }
#elif SCENARIO == DEPOSED_READER
/* Writer 2 is a second process on slot 0, whose first process runs a read-only transaction. */
#define ATTEMPT_COUNT 3
#define WRITER_COUNT 3
#define WRITERS { 0, 1, 2 }
#define WRITES { 0, Y, X }
#define VALIDATES { XY, 0, Y }
#elif SCENARIO == TWO_PAGES
#define ATTEMPT_COUNT 2
#define WRITERS { 0, 1 }
#define WRITES { XY, Y }
#define VALIDATES { 0, X }
#elif SCENARIO == SPECULATION
/* Writer 1 may build on either attempt of writer 0, and reads a page without validating it. */
#define ATTEMPT_COUNT 3
#define WRITERS { 0, 0, 1 }
#define WRITES { XY, X, X }
#define VALIDATES { 0, 0, 0 }
#define READS { 0, 0, Y }
#elif SCENARIO == SPECULATIVE_CHAIN
/* Attempt 2 may depend on a speculation only through attempt 1. */
#define ATTEMPT_COUNT 3
#define WRITERS { 0, 1, 1 }
#define WRITES { XY, X, X }
#define VALIDATES { 0, 0, 0 }
#define READS { 0, 0, Y }
#endif

#ifndef READS
#define READS 0
#endif
#ifndef WRITER_COUNT
#define WRITER_COUNT 2
#endif
#define SLOT_OF_WRITER(writer_index) ((writer_index) % SLOT_COUNT)
#define SLOT_OF(id) SLOT_OF_WRITER(writer_of[id])
#define PAGES_OF(id) (written_pages[id] | validated_pages[id])

hidden byte writer_of[ATTEMPT_COUNT] = WRITERS;
hidden byte written_pages[ATTEMPT_COUNT] = WRITES;
hidden byte validated_pages[ATTEMPT_COUNT] = VALIDATES;
hidden byte read_pages[ATTEMPT_COUNT] = READS;  /* Snapshot reads, which have no record. */
