# Reading a busy shard

The problem: a shard takes 55,000 rows/s and lives for 40 to 70 s, and a node with 2 GiB caches 12 s of its decoded batches. In
a cluster of 900 nodes, decoding batches took 8% of all CPU and queries timed out on the first followers of busy shards. Batches
evicted the sort orders, and one hit in a run then decoded the whole run to sort it again. Even cached rows were slow to filter:
43% of the time of scans on three nodes was cache misses in testing one field row by row.

## Decision

| What a run keeps | B per row | Evicted |
| --- | --- | --- |
| Sort order and layout | about 35 | Last, by least recent use |
| A small column (codes or numbers), once half of the run's rows have been tested in its field | up to 4 | With the order |
| The results of its last 16 predicates, as two bitmaps each | up to 4 | With the order |
| Up to 64 rows that fetches took from evicted batches | about 5 | With the order |
| Batches, and large columns such as `body` | 320, and about 55 | First, down to a third of the cache |

A request decodes an evicted batch into reused memory and caches nothing, unless it returns to that batch later. It adds at most
1/128 of the budget, in encoded bytes, and holds at most 16 MiB besides. Filters of IDs have 8 probes instead of 4: by the formula,
a false positive in one zone of 400 made a lookup decode a batch in up to 8% of all runs.

## Results

`go test -run - -bench BusyShard -benchtime 1x -benchmem -cpu 1 ./internal/segment`: a million rows, a cache of 80 MiB, and a
page after every eight batches. Three simultaneous pairs of runs on a saturated machine; the counts are exact.

| | Columns only | With eviction order, reused memory, remembered results and ID filters |
| --- | --- | --- |
| Batches decoded per page, besides warming | 67.0 | 9.1 |
| Allocated, warming included, GB | 4.0 | 1.25 |
| Time, s | 8.2–9.9 | 4.7–5.1 |

End to end: three nodes on eight cores, 66 s of `tollway bench --single-group --rows-per-second 55000 --queries-per-second 60`.
Each line is a simultaneous pair on a machine shared with other work. No answer was wrong.

| Load average, 32 cores | First page p99, ms | Continuation p99, ms | First pages refused, of 3,541 |
| --- | --- | --- | --- |
| 40 | 1,526 → 245 | 850 → 117 | 128 → 1 |
| about 67 | 2,139 → 1,620 | 753 → 656 | 180 → 88 |
| about 120; the new cluster got 62% of the old one's CPU time | 2,199 → **3,907** | 1,132 → **2,987** | 402 → **2,281** |

Those four changes went in together and **were not timed alone**. Remembered results gain only where filters repeat, as they do
for pages, dashboards and an incident's responders; the benchmark has seven. The columns alone, as the best warm page in two runs:

| Reference mix, 200,000 rows, ms | Row by row | Columns |
| --- | --- | --- |
| A substring | 16–26 | 4.0–4.6 |
| A status of 500 or more | 5.4–6.5 | 2.0–2.9 |
| A service's errors | 1.8–8.4 | 1.2–2.6 |

## Failures and limits

- **A long scan that cached nothing** also dropped the orders that it had computed, so each such scan sorted the journal again.
- The first substring scan of a shard still decodes every evicted batch, and the first query for a rare word decodes each hit's
  batch twice: once to test it and once to fetch it.
