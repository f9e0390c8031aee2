# Page execution

## Problem

A page merges a few sources with many rows (the active shards, a window's main part) and dozens with almost none: each
window has a part for its 2% of late rows, whose bounds span days. Decompressing every column of a block to return one
row that does not even reach the page is the dominant waste.

## Options

| Option | Cost |
| --- | --- |
| Each node returns up to `limit` rendered rows | Up to nodes × limit rows decoded and rendered for one page. |
| Each node returns `limit / nodes` rows, with refills | Several round trips when one node has all the rows, which is the usual case. |
| Keys first, then fetch by a server-side handle | Handles need state and expiry, and cannot fail over. |
| **Keys first, then fetch by key** | Chosen: one more round trip, no state, and the fetch can go to any replica. |

These were compared by counting work, not by building each.

## Rounds

A round takes the sources whose bounds span the scan position and the next few by entry time, and ends where the first
omitted source begins. That horizon keeps the late parts from scanning far ahead. The row budget of a round grows
eightfold, so a selective filter reaches 10 million rows in three rounds, and a round opens at most 1,024 new sources.

## Hedging

A fixed hedge delay cannot tell a paused node from a long scan, and doubles the load exactly when the cluster is
overloaded. After 40 ms the coordinator sends a probe that needs no CPU slot, and hedges only if the probe goes
unanswered for 100 ms, or after 1.6 s in any case (a slow disk).

## Copies

Parts keep every copy of a hedged or retried batch as rows of its own, instead of merging them into one row with a set of
positions. Readers must deduplicate across windows anyway, digests then add up trivially, and copies that differ (a
retry after retention has passed some rows) need no special case. The cost is the disk space of the copies.

## Changes after the baseline

These went in together with changes to the engine, and **were not timed alone**; they remove work that profiles showed.

- Frontiers are requested while the leader is read, and again only if it knows other unsealed shards. A frontier read
  before the catalog is as good as one read after it: the shard was still unsealed later.
- A round opens a large part only once the scan reaches it. Before, a newest-first page that the journal could fill also
  scanned the previous window's part. A trace lookup takes one round instead of three.
- All coordinators ask the same replica for a part. Preferring the local copy saved a call but decoded and cached each
  block three times.
- Fetched rows and pages use pooled buffers. They were over a third of all allocated bytes.
- Pages are streamed in 128 KiB chunks instead of being copied whole, and key lists are sized exactly.

## The local copy or one replica

One replica per part made exports and next pages on three nodes slower than the baseline, where every read was local.
Both were built and run alternately, one pair of runs per VM.

| Continuations read a part from | Export, thousand rows per CPU-second, 4 pairs | Next page, ms | Reference mix, continuation p99, ms |
| --- | --- | --- | --- |
| One replica | 153 to 247 | 4.4 to 11.2 | 40 to 87 |
| The local copy | 262 to 409; better in all pairs | 3.2 to 8.7 | 60 to 155; worse in all 6 pairs |
| **The local copy if the last page was dense** | see `docs/performance.md` | | 31 to 108 against 30 to 89; better in 5 of 8 pairs |

A sparse page decodes dozens of blocks, so it needs the shared cache. A dense page decodes one, and pays more for its
transfer. The cursor carries one bit for this.

## Tried and dropped

| Attempt | Result |
| --- | --- |
| Prefetch the page after a sparse one (`alternatives/prefetch.patch`) | Continuation p99 39 → 41 ms on one VM and 54 → 161 ms on a noisier one, for 13 to 20% more CPU. One 70 s run per side, 5 nodes, 50,000 rows/s, 22 queries/s. |
| `GOGC=400` | Ingest 5.7 and 5.2 µs per row at 100; 6.1 and 5.3 at 400. |
| `GODEBUG=madvdontneed=0` | Ingest about 10% better and next pages 10 to 28%, export 5 to 12% worse, in two pairs of runs. Freed memory would count as resident, so it is not the default. |

## Prefetch for programs, and rows with a lookup's keys

A dense page is 2 ms of work at the node, and then about as long on the wire and in the client. The node now reads the next page
meanwhile, but only for a client that followed its last cursor within 75 ms. The reference mix pauses longer, so unlike the
prefetch above it costs that mix nothing, and gains it nothing. The next page on three nodes went from 3.3–4.7 to 1.6–2.5 ms
(ranges of 10 and 4 means of 100 pages, not alternated). A client that does no work between pages gains less.

A lookup's scan returns up to 64 rows with their keys. That was not timed alone; it removes one round trip of about 0.5 ms.
What remains of a 4.7 ms lookup, in medians of 41: 0.9 for the leader's generation and the frontiers, 0.7 for the scan's round
trip, 1.0 to 1.4 at the slowest replica, and 1.3 for HTTP and the client. The peer needs neither of the first two.

## The slowest continuations

On 30 nodes, continuation p99 was 37 to 45 ms against a target of 25. A log of every page's rounds and fetch showed that rounds,
connections and the generator were not the cause. Outside bursts of other work on the machine, the slowest pages were those of
sparse filters, whose fetch read 40 to 120 blocks in sequence at one replica in 20 to 30 ms. A profile of fetches was flat. These
pages also run for over 2 ms, so on a contended core they paused as long scans, for up to 20 ms at a time.

A page is now fetched in up to 8 concurrent slices, one per 8,192 scanned rows and at most one per core, and a continuation pauses
only after 20 ms of run time. The slices go to the same replica, so no block is cached twice. They cost a call each, and count as
waiting tasks of a congested replica.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Slices, one per 12 scanned blocks, and the later pause; one simultaneous pair | Fetch of a sparse page from parts, p50 and p90, ms | 10.6, 22.6 | 5.8, 12.7 |
| | Continuation p99, ms | 37.0 | 24.7 |
| The later pause alone; one simultaneous pair on 16 contended cores | Continuation p99, ms | 87.5 | 52.8 |
| | First page p99, ms | 101 | **134** |
| The final form of both; three alternating runs on a dedicated VM | Continuation p99, ms | 49.5, 85.1, 26.9 | 19.7, 38.2, 17.2 |
| | CPU per row, µs, which shows the host's state | 43.0, 45.6, 30.6 | 31.7, 44.6, 28.8 |

The host had a fast and a slow state, so compare runs of equal CPU per row: 26.9 against 17.2 and 19.7, and 49.5 and 85.1 against 38.2.
Slices were not timed alone. They follow rows instead of blocks because late parts and journal runs count as blocks too, and
because pages of 14 to 19 blocks remained among the slowest.

Caching a block's columns on its ninth sparse fetch instead of its second was built, but its one run overloaded the machine and
showed nothing. The slices have since moved to the replica; see below.

## The first page's timeline

First pages missed their targets against the peer. Timestamps in the client and all nodes gave these medians, in ms, for the newest
1,000 of 10 million rows on three nodes. The VM was shared, and a page took 8.0 ms there against 4.6 on a dedicated one.

| Request and its parsing | Snapshot | Scan | Its round trip | Fetch | Its round trip | Response and its parsing |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9 | 1.3 | 0.7 | 0.7 | 1.6 | 1.4 | 1.3 |

Under a third was reading rows. Each hop between threads of idle processes cost 0.2 to 0.4 ms. The earlier estimate, that a scan
during the leader read would gain too little, was wrong.

Restarting one cluster with each binary in turn was useless: one binary varied by 2×. So two clusters with the same rows ran at once
on the same four cores, took turns for each query, and swapped their data directories between runs. A cell is the median latency with
the change over that without it, for each run of 24 to 80 queries. In the first five lines, all else is the final code.

| Change | Newest | With a word | Trace ID |
| --- | --- | --- | --- |
| Read on a predicted snapshot while it is confirmed | 0.77, 0.85, 0.83 | 0.85, 0.94, 0.81 | 0.80, 0.75, 0.85 |
| A first page reads local copies if it needs no others | 0.90, 0.75, 0.68 | 0.72, 0.86, 0.74 | 0.82, 0.78, 0.88 |
| The replica divides a scan and a fetch among idle cores, against one core | 1.08, 0.89, 1.01 | 0.78, 0.82, 0.74 | 0.91, 0.82, 0.86 |
| Rows with the keys, without local copies | 0.80, 1.00, 0.95 | 0.91, 1.08, 0.88 | 1.04, 0.97, 0.92 |
| S2 over loopback, without local copies; **used only between hosts** | 1.14, 1.19 | 0.93, 1.17 | 1.02, 1.00 |
| A short timer slack for threads that run goroutines | 0.93, 1.05 | 0.85, 0.89 | 0.99, 0.92 |
| All processors for a quiet node as soon as helpers start | 0.98, 0.95 | 0.86, 0.99 | 0.93, 0.89 |
| One lock per fetch in the row cache, instead of one per row | 0.97, 0.97 | 0.87, 0.83 | 1.00, 0.94 |
| `runtime.Gosched` after each `go`; **dropped** | 1.06, 1.09 | 1.10, 0.99 | 1.04, 0.94 |

- **Prediction.** A result counts only if the confirmed generation and frontiers equal the predicted ones, so the snapshot is the
  same as without it. Only empty shards can be predicted; a group with intake waits for its frontiers, and saves one round trip of
  two. A node does not predict after a miss or on an overloaded machine, where slow leader reads would make misses common.
- **Local copies** are used only if they spare every call. A group with intake always needs a journal's indexed follower, so its parts
  still have one cache.
- **Idle cores.** The coordinator's slices cost up to 8 calls per node and split blocks in the middle. The replica splits at block
  bounds, and takes no slot that another task could use. It scans in waves sized by the density so far, because each scan has a fixed
  cost and a dense page needs no helper.
- **Timer slack.** At first, helpers gained nothing: they started exactly 1 ms late. A Go thread sleeps 3 µs before it steals a
  goroutine that has just become runnable, the node's slack stretched that to 1 ms, and no other thread is woken meanwhile. The same
  delay followed every contended mutex. The kernel's placement of threads was the first, wrong, guess.

With the faster decoders of the same period, three alternating runs on a dedicated VM, without the peer, gave these medians in ms. The
host was slow during the second run before the changes.

| | Newest | With a word | Trace ID |
| --- | --- | --- | --- |
| Before | 5.8, 10.3, 4.1 | 10.7, 33.8, 12.5 | 5.0, 11.0, 4.6 |
| After | 3.8, 2.6, 2.9 | 7.7, 6.0, 8.1 | 3.3, 2.7, 2.7 |
| Needed for the target | 2.9 | 5, **missed** | 2.5, **missed** |

What remains is HTTP and the client, which took about 2 ms on the shared VM, and the decoding of cold blocks.

**The reference mix gained nothing over loopback**, since all its groups have intake and most rounds need several nodes. In one
simultaneous pair of 5 nodes at 16,000 rows/s and 10 queries/s, the first four changes together gave medians of 10.4 against 10.5 ms for
a first page, and took 55.4 against 53.9 µs of CPU per row. The short slack and the early processors took 57.1 against 53.9 and 56.3
against 54.9 µs, so the processors are now requested only for six steps or more.

## Bytes and calls between machines

Between machines, a response of 700 KB took 12 ms and one of 100 KB 3.7 ms, and CBOR was 9% of a busy group's CPU time. Rows now
cross hosts in S2, a client can ask for zstd, and scans and fetches have binary encodings. **None of these three was timed alone** on such a network.

A round used to discard the keys beyond the node that stopped first, and the next one asked every node for all missing keys. Rows arrive
in batches, so one of 15 shards usually exceeds its share. A round now keeps all replies, takes the last needed key of their union as a
bound, and asks only the nodes that stopped before it. These are counts for a page of 1,000 in the model of `TestRoundScansFewKeysOfManyShards`:

| Rows per batch | Keys before | After | Calls before | After |
| --- | --- | --- | --- | --- |
| 1 | 2,010 | 2,010 | 15 | 15 |
| 1 to 100 | 9,145 | 2,148 | 29 | 18 |
| 1 to 1,000 | 13,975 | 4,143 | 30 | 22 |

Not built: rows with the keys from the node that probably fills the page. The coordinator cannot tell that node, because late rows
widen every journal's bounds, and a wrong guess costs a whole page of JSON.

## Export

Copying rows into 128 KiB chunks was 8% of an export's CPU time. A replica now writes the separator after each row, so that adjacent
rows go to the socket as they lie. Two simultaneous pairs gave 539k against 500k, and 507k against 476k, rows per CPU-second.
