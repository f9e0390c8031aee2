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
showed nothing. Not tried: scanning a part's blocks in parallel, which is most of a first page with a word, and scanning while the
leader is read. At about 0.5 ms, the latter would not close the gap of 1 to 2 ms to the targets against the peer.
