# Tail and snapshot tokens

## Problem

A follower that polls by time loses every late row, and one that polls with an overlap repeats rows. Positions do not
have that problem, but a batch can have several: a hedge puts a copy in a second shard, and an idempotent retry can put
one in any later window, days after the first.

## Options

| Option | Verdict |
| --- | --- |
| Stream batches from the sequencers | Not built. It is a second read path with its own filter and failover, it loads the append path, and it cannot resume once a journal is reclaimed. |
| Remember the delivered batch IDs in the cursor | Not built. The set has no bound, because a retry can come at any time. |
| Scan the new snapshot over the time range of the new rows, and drop keys with an old position | Not built. One row that is a day late makes a step scan a day. |
| Scan the difference of two snapshots, then look up each batch in the older one | Chosen. |

The difference is one more field of `catalog.Snapshot`, so scans, failover, cursors and gaps are those of a query.

The lookup uses one key per batch. The first guess was that this key decides for the whole batch. It does not: a retry can
accept a row that was too far in the future for the first attempt. The earliest key can only prove that a batch is new, so
a batch whose earliest key is found has all its keys looked up.

Two more cases came from reading the planner. With `allow_incomplete`, a shard without a quorum has the frontier 0, which
would make the next step repeat the shard, so frontiers never move back. And a compacted part's shard IDs can span the open
shard of an idle group, which would make every step scan it, so frontiers of shards that a journal still serves are ignored
for parts.

## Pacing

A step needs a read from the catalog leader and a frontier from every sequencer. The first version took a step at once, and
then every 50 ms. A tail of a busy stream therefore never paused. Now a poll pauses 25 ms before a step, doubling to 200 ms.

CPU of five nodes in ms/s, from one 8 s sample each on a busy machine:

| | First version | Doubling pause |
| --- | --- | --- |
| Idle cluster, without and with one tail | 152, 356 | 196, 255 |
| 20,000 rows/s, without and with a tail of all rows | 831, 1,490 | 866, 1,585 |
| The same, with a tail of a word that no row has | 1,305 | 1,303 |

Only the idle case gained. Under load the cost did not follow the number of steps. It was not profiled; the likely cause
is the indexing of the new rows, which any query of those groups starts.

From acknowledgement to delivery, under 20,000 rows/s, in three runs of 30 rows (`BenchmarkReads`, 32 cores): the median is
28 ms (at most 34) in a new poll, and 102 to 115 ms (at most 207) in one that has been idle for 0.5 to 1 s. Nearly all of it is
the pause. Waking a poll from the sequencers would remove that, at the price of query state on the append path.

## Check under faults

Two followers ran beside 15,000 rows/s with a 1 s seal interval, while three nodes were killed in turn and one was paused.
One follower was itself paused for 50 s. The cluster stored 1,009,209 copies of 863,917 rows. Sorted, the output of each follower
was equal to that of a query.

## Snapshot tokens

A token is a cursor without its query. The bound on the oldest row, which keeps a cursor from being Gone needlessly, holds
only for the range of the first query. So a query with a token takes a new snapshot as well, uses its bound, and then
replaces its frontiers. That costs what any first page costs, and needs the same quorums.

Applying a cursor's Gone rule to tokens was rejected: where rows expire all the time, every query without a `start` would
be Gone a moment after the snapshot. Only a `start` that has since passed below the floor is.
