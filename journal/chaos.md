# Chaos runs

**Problem.** Simulation covers schedules, but not real signals, sockets, files and CPU contention. The goal was 1,000
faults and 100 million checked rows on real processes, in minutes.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Disk and network faults | Wrappers inside a hidden node command | Firewall rules and device-mapper targets need root, so CI could not run them. |
| Steering | A JSON file that the node polls | Unlike a socket, it applies from the first instruction after a restart. At 10 ms its opens were about 7% of a lightly loaded node's CPU profile, so it is 20 ms. |
| Failed sync | Discard the writes; fail one sync | Returning EIO while keeping the data would not catch a retried sync. |
| Fault model | Rounds with one destructive fault, then a wait for recovery | The wait costs 1 s in the median, which leaves about 0.95 faults/s. |
| Empty backlog | Every window that existed is published | See the wrong guesses. |

## Bugs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| Seed 3, first 45 s: current rows rejected as "more than 24h in the future" | The limit used one node's clock, which had jumped back. Clients do not retry rejected rows. | The limit is at least the voters' clock, as the retention floor implies it. |
| Seed 4, after 63 faults: six gaps with no disk lost | Nodes never called `journal.RecordStart`. Two were killed between join and open, and each skipped incarnation looked like an old disk. | Record the start before the join. |
| Seed 4, after 267 faults: a node exited | An empty disk with failing syncs could not store the identity. | Retry, before the join. |
| Seed 3, after 295 faults: about 800 unpublished windows, still growing 2 minutes later | With 500 to 1,500 scans queued, earliest-deadline order gave a build 1 ms per pass through the queue. More journals made scans slower still. | Builds get every second grant of an overloaded pool. A 100 ms build beside 500 queries took 35 s of simulated time, and now under 0.3 s. |
| Seed 4 with `--retention 1m`: two Loki queries answered 410 | The evaluation pages through a cursor, and the floor rose between two pages. | It continues above the floor. |

Each fix has a deterministic regression test, and each failing seed passed afterwards with the same flags. Seed 3 did
not enter the overload again, so only the regression test shows that the last fix ends one.

## Wrong guesses

- The first heal check waited only for closed windows. After a five-minute quorum loss it reported 0.9 s, while the
  oversized windows were still open; the backlog metric showed them draining for more than 35 s. It now waits for open
  windows too.
- Three runs on a disk shared with other work drove a sync to 200 ms and recovery to 61 s. They were stopped after 549
  faults, with no violation and no audit. A process kill never loses the page cache, so tmpfs checks the same promises.
- `single` gave an append p99 of 32 to 214 ms on a machine with other load (4 cores, seal interval 5 s), and 9 to 21 ms
  on an idle one (8 cores, 20 s). The three differences were not separated.

## On the shared log

Commit `7060702`, each run on an 8-core VM of its own with ext4, 7 nodes.

| `tollway chaos` flags | Faults | Rows checked | Result |
| --- | --- | --- | --- |
| `--seed 1` to `4 --duration 10m --rows-per-second 15000 --queries-per-second 30` | 669, 700, 663, 647 | 33.9, 34.4, 33.1, 35.5 million | No violation or gap; healed in 39 to 42 s |
| `--profile single --seal-interval 20s --duration 8m --seed 5` | 154 | 15.2 million | No failure on a healthy node; append p99 9.0 to 27.6 ms in 48 intervals; healed in 162 s, which is eight idle intervals |
| `--profile quorum --quorum-loss 5m --duration 5m10s --seal-interval 20s --seed 5` | 1 | 7.7 million | 0 of 33,718 appends failed; p99 at most 27 ms during the loss and 165 ms just after; healed in 37 s |

## Separate machines

Nine 2-core VMs with one node each, five of them voters, and `tollway bench --duration 380s --scale 0.01
--queries-per-second 15 --keyed-share 0.5` on a tenth. Power loss dropped unsynced writes. In order: power loss of a voter;
a voter cut off; a one-way partition; a 10 s pause; power loss of all nine; a split of four against five; power loss of all;
a voter's machine destroyed; power loss of a non-voter, then of a second voter; power loss of all eight.

| Code | Acknowledged rows | Rows checked | Violations | Afterwards |
| --- | --- | --- | --- | --- |
| `839157a`, a file per shard | 10,802,992 | 19,637,052 | 0 | No gap; `admin verify` clean, with the voter back on an empty disk |
| `7060702`, the shared log | 10,774,672 | 19,535,289 | 0 | The same |

The load kept going to the faulty nodes, so about 10% of requests failed, and these runs say nothing about latency.

## Open

- After the five-minute quorum loss, nodes reached their 2 GiB memory limit, and for about 35 s some queries timed out.
  Each group then has one very large journal. Append p99 was 135 ms in that interval.
- A row with no timestamp takes the receiving node's clock, however wrong. The workload sends no such rows.

## The check of the final code

| Run | Result |
| --- | --- |
| `chaos` seeds 8, 11 and 12 with all further checks: 685 faults, 66 million rows | No violation. With one faulty node, no request failed and append p99 was 13 to 33 ms. |
| Nine VMs for 6 minutes: power loss of one and of all, partitions, a pause, a destroyed machine; pages, counts, tails, tokens and Loki | No violation in 43 million rows. Exports and backups did not run, because `--work-dir` did not exist; that is now refused at the start. |
| `chaos --profile quorum --quorum-loss 300s --seed 9` | No failed append and no violation, but the run failed: its restore found the disk full. |

The last failure was the test's. An export started every 10 s and had no end, so 30 of them waited for the quorum and then each wrote
minutes of rows, 44 GB in all. An export of the check now ends 5 s after its start. The full disk also cost the report of the 76-minute soak.
