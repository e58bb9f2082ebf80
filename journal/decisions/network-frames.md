# Frames per commit

## Problem

On separate machines, the writers spent twice as long in the kernel as in user code. A writer sent 16
to 26 frames per commit at low load.

## Roofline

A frame is one write to a connection between nodes. With W writers, a batch whose pages are on g
groups of six nodes needs:

| Frames | From the writer | From storage |
|---|---|---|
| Votes | 6g | 6g |
| Log entry | 6, or none if votes go to the same nodes | 6 |
| Commit notices | 6g, or none if they wait for the next batch | |
| Stream | W - 1 | |

With 6 writers, a lone commit needs 23 + 12 frames, and a batch that follows another at least 11 + 12.
With 16 writers that is 21 + 12. A writer closes up to four batches per round trip, so at 3 ms it cannot
go below 14,700 frames/s with 6 writers, or 28,000 with 16. At 6,700 and 31,000 commits/s per writer,
those are 2.2 and 0.9 frames per commit, beside the one to the client. Redo leaves the writer
12 + (W - 1) times: six votes, six appends and the stream.

## Method

One machine with `--zone-rtt-ms 3` and a load average of 80 to 160 on 32 cores. One binary had a switch
for each change, and the variants of a table ran at the same time, on clusters of their own. Each
figure is `network.frame_sent` over 5 s, per commit, as writers + storage nodes. `bench check` passed on
every cluster. The load stretched the round trip, and batches follow the round trip, so the counts are
lower than on an idle machine and vary by about 10%. Nothing here was run on separate machines.

## Six storage nodes and six writers

Freight, one run each.

| Change, by itself | 200/s | 2,500/s | 30% interactive, about 2,000/s | Kept |
|---|---|---|---|---|
| None | 27.9 + 26.9 | 6.6 + 5.4 | 6.6 + 5.5 | |
| Gossip only when a notice is overdue; reports piggybacked | 27.7 + 19.2 | 7.1 + 5.2 | 6.7 + 4.7 | Yes |
| Commit notices piggybacked, for up to 5 ms | 26.1 + 27.1 | 6.0 + 5.2 | 6.6 + 5.6 | Yes |
| A log fetch waits 10 ms for the stream, not 1 ms | 28.0 + 27.0 | 6.4 + 5.2 | 6.7 + 5.5 | No |
| The stream is delayed by up to 4 ms unless a rival waits | 29.8 + 29.0 | 5.2 + 4.6 | 7.5 + 6.3 | No |

- **Gossip** was the surprise. Every replica of a growing log reported to the other five at each tick,
  which was 6 of the 7.7 frames saved at 200/s. In the simulator, 100 commits 10 ms apart took 72 frames
  from one storage node to another, and now take at most 26. The cost is that the last entries of a
  paused writer are chosen one tick later, and a replica that has missed an entry and its notice
  learns of it within 100 ms instead of 20.
- **Commit notices** gain only where the next batch follows within 5 ms but not within the batch
  interval. In the simulator, 100 commits 2 ms apart took 304 frames to each storage node, and now
  fewer than 220. A longer delay would slow writers that get entries from the log replicas. Notices
  that release read votes, or for which a rival waits, are not delayed.
- **Delaying the stream** makes the log replicas the faster source, so the other writers start polling
  them, at two frames per entry. The p99 at 2,500/s was 253 ms, against 60 to 83 in the other rows.
- **`sync_logs` requests** began 0.7 to 0.9 of the writers' 6.6 frames in the interactive column; the
  others shared a frame with votes. Holding a round back for the next votes was not built, because
  statements wait for some rounds.

All kept changes together, three runs each:

| Load | Before: frames | After | Before: p50; p99, ms | After |
|---|---|---|---|---|
| Freight, 1,000/s | 11.1–12.0 + 8.8–9.0 | 11.0–11.9 + 7.6–8.3 | 26–28; 104–154 | 22–24; 87–113 |
| 30% interactive, 500/s | 18.8–20.1 + 15.4–15.7 | 17.4–19.1 + 12.3–13.6 | 20–22; 114–197 | 18–20; 119–157 |
| One counter, 500/s | 13.7–14.1 + 13.5–14.1 | 13.7–14.2 + 10.3–10.8 | 28–29; 60–67 | 27–29; 66–124 |
| The same, 50 ms of cache lag | 12.9–15.1 + 13.7–16.4 | 14.7–15.7 + 12.4–13.6 | 33; 77–103 | 28–32; 58–80 |

## Twelve storage nodes and 200 segments

Six writers with caches of 3 MiB, and 0.7 to 1.1 page reads per commit. One run each, with the median
latency in ms.

| Changes | Regional, 600/s | Freight, 600/s | Freight, 3,000/s |
|---|---|---|---|
| None | 24.2 + 23.8; 25.9 | 25.0 + 24.0; 25.9 | 6.1 + 7.3; 49.9 |
| Those kept above, and S9 | 23.8 + 20.0; 25.1 | 21.7 + 18.4; 24.4 | 6.1 + 6.1; 43.8 |
| Those kept above, and local allocation | 21.1 + 20.1; 25.6 | 20.1 + 20.0; 28.4 | 5.9 + 6.3; 48.6 |
| **All** | 20.4 + 16.9; 22.0 | 19.7 + 16.4; 23.4 | 5.5 + 5.6; 45.3 |

The p99 was 58, 84 and 144 ms in the first row, and 63, 124 and 369 in the last.

**Local allocation** puts a writer's new pages in the segments on its log's six nodes. A page id
contains its segment, so existing pages are unaffected. Alone, it made page reads slower. A replica
serves a snapshot only when it has heard of every entry in it, and a node that a writer's entries no
longer concern hears of them once per tick. The storage nodes fetched log entries to serve the reads,
at 3.3 frames per freight commit.

**S9** removes that wait. A writer applies every entry, so it knows that a page has not been written
for 40 to 80 ms, and asks for it at a snapshot of that age.

**Balance.** A single loader would fill one group. Every writer therefore counts the first versions of
pages in all entries, and stripes again while its group is 256 MiB ahead of 1.125 times its share. The
count starts at zero with each process.

Local allocation gains little after nodes have been added or replaced, because the planner moves
single replicas, and few segments then share all six nodes with a log. It also gains little for
interactive transactions, whose `sync_logs` rounds go to every node. Neither case was measured.

## Sixteen writers

Twelve storage nodes, 3,000/s, data in cache.

| Changes | Regional, two runs | Freight |
|---|---|---|
| None | 15.6 + 9.8; 11.9 + 7.9 | 10.7 + 7.6 |
| All kept | 15.1 + 8.0; 10.4 + 5.5 | 11.0 + 6.6 |
| Also the stream delayed by 4 ms, and log fetches by 10 ms | 13.5 + 7.8; 9.6 + 5.6 | 10.3 + 6.5 |

The stream is 40% of a writer's frames. Delaying it saved 4 to 8% of all frames, and would add up to 4 ms
to each `sync_logs`, so it was dropped. Waiting writers would have to subscribe to an undelayed stream.

**Sending redo only to the writers that cache the page** was neither modelled nor built. Every writer
needs each entry's header, so it removes bytes and no frame: at most 5 of 17 copies of the redo with 6
writers, and 15 of 27 with 16. A record of an uncached page already costs its receiver only decoding
and hash lookups.

## The storage node's CPU

One profile at 6,000 commits/s and 0.7 page reads per commit, with 310 µs per commit over six nodes:

| Threads | Kernel | Quorate | Libraries |
|---|--:|--:|--:|
| Event loop | 20% | 14% | 6% |
| Page reads | 7% | 8% | 28%, of which RocksDB 19% |
| WAL | 11% | | |

No function of Quorate had more than 0.5% on the loop, half of which is the kernel. Sorting versions
took 2% on the read threads, because `RedoBuffer::append_history` wrote the newest revision first. It now
writes them in the order of arrival. Sorting still took 1.5% in a second profile, and no gain in total
CPU could be measured.
