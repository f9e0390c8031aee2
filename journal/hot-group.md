# One group at its full rate

**Not solved.** The busiest group takes 900,000 rows/s and 667 queries/s. Thirty 8-core VMs ran one node each with
`--memory-mib 16384`, and six more ran `tollway bench --single-group --rows-per-second 900000 --queries-per-second 667
--duration 60s` as workers. The network was a user-space tunnel with a round trip of 3 ms or more. One run.

| | |
| --- | --- |
| Intake | 897,697 rows/s, none failed; p50 29 ms, p99 162 ms |
| First pages | 76% refused, 6% timed out; p50 25 s |
| Continuations | 14% timed out; p50 12 s |
| Server CPU | About 90 of 240 cores |
| Wrong answers | None in 150,967 pages |

No profile was taken. What the figures and the code suggest:

- A window holds 18 million rows and is built by one node. After 70 s there were 22 GB of journals and 0.6 GB of Segments,
  so queries read three or four windows of journals. Builds must be split over nodes.
- Every query reaches the first follower of each of about 15 shards. With under half of the cores busy, those few nodes
  are the likely limit. The other two replicas of each shard serve no reads.
- The 150,967 pages held only 1.7 million rows. Once a replica's queue is longer than the page's budget, a scan returns
  after its first step, and the client sends another request. Overload therefore wastes the work that it admits.
  Admission counts pages at the coordinator, and knows nothing of the replicas' queues.

Coordinators that share frontier rounds and recent pages, and read replicas, are not built.
