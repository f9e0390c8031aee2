# The catalog as a version set

These choices follow from the load. Their alternatives were rejected by reasoning, and none was built.

## Problem

Thousands of queries read the list of sources while 72 Segments a minute replace journals in it. A lock that a query
holds across a disk read would stall appends. A change in two steps would let a query see a window twice, or not at all.

## Decision

| Question | Chosen | Rejected |
| --- | --- | --- |
| How readers share the catalog | Immutable generations behind an atomic pointer. `Apply` copies what an edit changes, and shares the rest. | One mutable catalog under a read lock: a slow reader blocks the next edit. |
| Where "one source per window" is enforced | In `Apply`, a pure function. One edit publishes a Segment and retires its journal. | Dropping repeated rows in the query: that hides a window with two sources, and cannot find one with none. |
| What a journal covers | One group across the fleet, in shards. | One per node: each page would call 900 nodes. |
| Who orders the edits | Five Raft voters, off the append path. | Consensus for each append: the loss of a leader would stall intake. |
| Whose clock ends retention | The voters' median. The floor rises at most twice as fast as real time. | The leader's: one wrong clock would delete the history. |

A generation that listed 14 days of parts was too large, which [catalog pages](catalog-pages.md) solved.
[Pins and reclaim](pins-and-reclaim.md) covers when the files of a generation can be deleted.
