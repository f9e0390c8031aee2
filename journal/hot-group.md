# One group at its full rate

**Not met.** The target is 900,000 rows/s and 667 queries/s in one group, inside the latency limits. Thirty 8-core VMs ran one
node each with `--memory-mib 16384`, and workers on further VMs ran `tollway bench --single-group --rows-per-second 900000
--queries-per-second 667` for 60 to 100 s. The network was a user-space tunnel. Each row is one run, on top of the rows above.
No run had a wrong answer or a failed append.

| Change | Append p50, p99 | First page p50, p99 | Continuation p50, p99 | First pages refused or failed |
| --- | --- | --- | --- | --- |
| One builder per window | 29 ms, 162 ms | 25 s | 12 s | 82% |
| Builds in slices, late runs, the changes in [overload.md](overload.md) | 19 ms, 836 ms | 4.7 s, 80 s | 3.1 s, 19 s | 56% |
| Balanced followers, [cache tiers](busy-shard.md), and no pauses of scans (not kept) | 19 ms, 1.0 s | 3.8 s, 40 s | 2.1 s, 14 s | 43% |
| Pauses again; a congested replica refuses new queries | 21 ms, 388 ms | 441 ms, 3.3 s | 292 ms, 2.3 s | 46% |
| Builds get a slot sooner, and avoid the nodes that serve queries | 17 ms, 1.0 s | 354 ms, 2.4 s | 233 ms, 1.8 s | 38% |

- With one builder, 22 GB of journals waited after 70 s. A window is now split into slices of 256 MiB, each with its own builder
  and copyset. The catalog collects the slices, so no builder coordinates the others.
- Goroutine dumps showed 2,000 waiting tasks on three nodes and none on most others. Coordinators admitted 1,920 queries at once,
  and all of them queued at the slowest follower. Refusing there cut the wait tenfold at the same throughput.
- A build got 1 ms in 60 of a pool whose queue never emptied. The first window was published after 60 to 80 s, and now after 40 to 50 s.
- The group serves about 410 new queries a second, at 40% idle cores. Every query visits all 15 shards, so the busiest follower
  sets the limit. Scans are 54% of the CPU time, spread over predicates, filters and the set-up of each run.
- Append p99 varies from 0.4 to 1.0 s with the change unrelated. Pages and appends share each VM's tunnel; the cause was not isolated.

## Second attempt

The same VMs and load, with `--zstd`, for 60 to 90 s. The latency targets are still missed.

| Change | Append p99 | First page p50, p99 | Continuation p50, p99 | First pages refused |
| --- | --- | --- | --- | --- |
| [Result cache](result-cache.md), compressed pages, binary messages | 93 ms | 165, 1,041 | 109, 715 | 15% |
| [Merge with refill](page-execution.md), dense blocks remembered; two runs | 41, 45 | 76, 710; 83, 727 | 43, 322; 48, 538 | 4.2%, 3.7% |
| A refused scan goes to the second follower; alternating with those | 44, 49 | 75, 420; 82, 397 | 44, 198; 49, 213 | 0.23%, 0.09% |
| Without that, and with filters that never repeat | 44 | 266, 1,519 | 182, 1,069 | 32% |

Two of the options below were built after all. The second follower had got [an index](machine-loss.md) for another reason, and takes over only
from a congested first one. With VMs of 4 cores and an early form of the cache, 89% were refused.

## Third attempt

| Change | Append p99 | First page p50, p99 | Continuation p50, p99 | First pages refused |
| --- | --- | --- | --- | --- |
| [Journals indexed by zones](busy-shard.md), fewer rounds, readers spread by their queries; the first 40 s were slow | 60 | 66, 452 | 42, 290 | 1 of 52,358 |
| Skipped blocks count in a round's budget, paired batches, rates that outlast a pause; other VMs | 39 | 58, 157 | 41, 115 | 0 |
| The same with filters that never repeat | 48 | 69, 369 | 45, 202 | 0.08% |

The followers no longer set the limit. In the first run, a dense scan of a shard took 0.1 ms at the median and 2.6 ms at p99, but a round of calls to the 16 shards took 19 ms at the median,
and a round of frontiers 21 ms. The rest is the tunnel.

## Considered in the first attempt

| Option | Why not |
| --- | --- |
| Coordinators that share frontier rounds | Frontiers were 0.3% of the CPU time in a profile of 900 nodes, and forwarding would send each 700 kB page once more. |
| A second follower that serves queries | It must index the journal too, and the idle cores allow at most 1.6 times the throughput. The followers take turns by window instead. |
| A cache of whole filters' results | It would save about a quarter of the CPU time, but mostly because the generator has only 44 distinct filters per group. Runs keep the results of single predicates. |
