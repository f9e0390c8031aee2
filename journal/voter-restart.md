# Restarting a catalog voter

## Problem

Raft assumes that a disk never forgets. Here a voter may return on an old or empty disk and cannot tell. It may have
lost entries, a vote, or an acknowledgement that a peer has already counted. The goal is to tolerate one such disk at a
time: a disk counts from its rollback until its voter is admitted again.

## Rules

A voter that starts has no Raft node, so it cannot vote or acknowledge toward commit, ReadIndex or check-quorum. It
probes the others and takes one of two paths (`internal/consensus/admission.go`).

**With a leader.** The leader commits a boot entry, necessarily without the voter. The voter then copies the leader's
log and term and starts Raft. A campaign that holds its lost vote can no longer win, because a majority has an entry
that the candidate lacks.

**Cold start**, when nobody has a leader and too few are admitted to elect one. This includes the first start. Each round
needs a *cold quorum*, which shares two voters with every majority: 4 of 5, 3 of 3, 1 of 1.

1. Each voter replaces its nonce and reports its term. A vote request names the receiver's nonce, so no campaign that
   began earlier gains another vote.
2. Each voter raises its term above all those reported, then reports its log. No earlier leader gains another
   acknowledgement.
3. The voter copies the most up-to-date log, and starts Raft in that term. An ordinary election follows.

Each voter runs this for itself. They take turns in address order, and stop once a majority is admitted.

## The first cold-start rule was wrong

The first rule was: 4 of 5 compare logs, and vote only for the most up-to-date, in a term above all of theirs. That ignores
the fifth voter. A campaigns in term 1, gets B's vote, and its other requests are delayed. B loses its disk. B, C, D and E
compare: all are in term 0, so term 1 is "above all of theirs". E wins it with B and D, and A wins it with C and B's lost
vote. A larger step does not help, since campaigns that reach nobody put A in any term. Round 1 closes this. Comparing
without round 2 is also unsafe: an old leader completes a quorum that includes B's lost acknowledgement.

Both faults were found by reasoning, then confirmed by the model.

## Model

`internal/consensus/model` searches every state within its bounds for two leaders in a term or a lost committed entry.
`go test ./internal/consensus/model` takes 3 s; `-deep` adds the last three rows and takes a minute.

| Voters | Campaigns | Restarts | States | Result |
| --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 96,627 | safe |
| 5, cold starts on an empty disk only | 2 | 1 | 252,351 | safe |
| 3 | 3 | 1 | 1,542,764 | safe |
| 3 | 2 | 2 | 5,707,422 | safe |
| 5 | 2 | 1 | 7,332,978 | safe |

| Rule removed | Voters | First violation |
| --- | --- | --- |
| Admission (plain Raft) | 3 | two leaders in a term |
| Boot entry (catching up alone) | 3 | a later leader lacks a committed entry |
| Cold quorum (a majority instead) | 3 | two leaders in a term |
| Copying the log | 3 | a later leader lacks a committed entry |
| Nonce | 5 | two leaders in a term |
| Raising the term | 5 | a later leader lacks a committed entry |

The model has no membership change, no reads, and no second restart among five voters. Only `TestRandomFaults` covers
those, on the real code. During a membership change, a cold start needs a cold quorum of every membership in the most
up-to-date log from the committed one on; that rule is reasoned, not proved.

## Options not taken (reasoned, not built)

| Option | Why not |
| --- | --- |
| Run Raft on the restarted voter, filter its replies, and reset its progress at the leader | The library has no call to reset progress, and sends a snapshot only to a follower whose replies already count toward check-quorum. With the log copied first, the leader's match index is true again and needs no reset. |
| An epoch in the term's high bits, instead of the nonce | The epoch must be durable on a cold quorum before anyone campaigns in it, and must survive later rollbacks: two more rounds and more stored state. |
| Bounding terms through pre-vote | A pre-vote is itself a promise that a rollback erases. |
| Set aside a sole voter's corrupt log | It would start an empty catalog over existing data. The node refuses to start instead. |

## What the tests found

`TestRandomFaults` runs 80 faults per seed under three clients: crashes, old and empty disks, partitions, disk errors,
mass restarts, transfers and replacements. The Go scheduler and Raft's timeouts are not seeded, so a seed fixes only the
random stream of the faults.

- 9 of the first 600 seeds stalled. A follower behind the compacted log fetches the log itself, and the leader then
  reported the snapshot as failed, on the wrong guess that Raft would probe either way. It probes from the old match
  index, which is compacted, and asked again for ever. After the fix, runs of 600 and 900 seeds passed.
- To check the test, three faults were planted. No sync failed 43 of 60 seeds, and reads without ReadIndex 6 of 60. A
  majority as the cold quorum made Raft panic on an overwritten committed entry, which the log now refuses to store.
- With ticks in phase, failover took 501 ms at the median and 1,006 ms at worst (30 runs), probably a split vote. With
  each voter's tick shortened by a random 0 to 10%, it took 424 and 642 ms (60 runs).

## Cost

Five voters in one process on loopback TCP and real files, on 4 cores of a shared AMD EPYC machine; one run of
`go test -run - -bench . ./internal/consensus`.

| Operation | Result |
| --- | --- |
| First start, until all five are admitted | median 98 ms, worst of 60 243 ms |
| `WaitLinearizable` | 226 µs alone; 110,000/s from 64 callers |
| `Propose` | 1.4 ms alone; 13,000/s from 64 callers |

Availability pays for the safety. With three voters and one down, restarting another stops the catalog until the third
returns or an operator forces a quorum. With five, the same takes two down and one restart.
