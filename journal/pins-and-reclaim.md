# Pins and reclaim

## Problem

Some query is always an hour old. If each query held its generation until it ended, an hour of journals would stay on
disk, and an abandoned cursor would hold them for ever.

## Options

| Option | Why not |
| --- | --- |
| A reference count per query, released at its end | Half of all cursors are abandoned, so it needs a timeout anyway, and a table that grows with cursors. |
| A lease per query, renewed by each page | A slow pager that keeps renewing holds journals for an hour. |
| A pin for one page only | Holds the least, but consecutive pages then switch between a journal and its Segment and lose warm caches, and it departs from the required one pin per query. |
| **A lease per generation, never renewed by a continuation** | Chosen. |

A snapshot names positions, not files, and parts keep each row's position. A pin is therefore only an optimization, and
can expire at any time. Queries that start on one generation share one lease, so a node holds at most the generations
of one pin timeout (about 150), whatever the number of cursors.

## Two departures from the first plan

**The floor and the gaps come from the newest generation, not from the pinned one.** With a 30 s pin and a shorter
retention, the pinned floor would serve rows that retention has passed, and would hide a gap recorded since. The newest
floor is never lower than the pinned one, and a part is only dropped below the floor, so every row at or above the newest
floor is in the pinned generation's sources. The page stays complete; it only turns Gone earlier.

**A file is dead by a watermark, not by a list of dead IDs.** A node deletes a file only if its generation has already
allocated that ID (`id <= LastShard` or `LastBuild`) and lists it neither as building, serving nor retired. IDs are
allocated before any byte is written and never return to an earlier state, so this is the same set as an explicit list,
without a list that grows for ever. A stale generation cannot delete a newer file, because its watermark is lower. The
two ways in which the catalog could be wrong about the past are closed separately: `identity.json` stops a node in
another cluster, and the edit after a forced quorum skips 2^32 IDs.

## Gone

"The snapshot may have had rows there" needs a bound. The first page raises the cursor's low key to the oldest row time
of the snapshot's sources, and a page scans one key past its limit and resumes at that key. Without the first, every
newest-first query over the default range would end in Gone, since the floor rises every 10 s. Without the second, an
oldest-first cursor would turn Gone when the floor passes its last returned row, even if the next row is hours later.
