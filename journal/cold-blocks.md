# Cold blocks

The problem: one query in six matches a row in a thousand or fewer, so its page takes one row from each of hundreds of blocks that no
cache holds. A scan for a rare substring decoded every block of its range. First pages and lookups also missed their targets against
VictoriaLogs. [Packed columns](packed-columns.md) has the earlier work.

    go test ./internal/segment -run - -bench ColdBlock

It reads one part of the reference mix, with 75 blocks of about 2,900 rows, from the page cache on one core.

## Roofline and results

The bounds assume 10 GB/s for reads and hashes, 1 µs per read call, 2.5 GB/s for S2, and 1 ns per row for each pass over a block. Results are
ranges of three simultaneous runs of `2e2c499` and `d29dbb3` on a dedicated VM, in µs.

| Work | Bound | Estimate | Before | After |
| --- | --- | --- | --- | --- |
| Rule out a part for a word | One token page | 4 | 13–18 | 10–11 |
| Find the match in a block | Read 35 kB; 35 kB of S2; 14 passes | 60 | 211–350 | 89–102 |
| Fetch one row of a block | 18 reads of 135 kB; 60 kB of S2; 20 passes | 100 | 194–290 | 111–119 |
| Fetch one row in 50 | | | 408–480 | 266–296 |
| The part, for a substring in 1 row of 10,000 | 22 such blocks | 1,300 | 11,700–19,000 | 1,930–2,260 |
| The same, 1 in 100,000 | One block and its dictionary | 130 | 11,200–18,200 | 259–305 |
| The part, for `0x[0-9a-f]{16}`, which it lacks | One token page | 4 | 11,000–18,000 | 9–10 |
| A block, for a regex whose literals are ` of ` and ` un` | As for a match | 60 | 227–383 | 73–87 |
| A block, for `(?i)DEAD.?LOCK.*[0-9]{7}` | The same | 60 | 259–431 | 82–93 |

The costs: 28.4 instead of 27.4 B per row of logs, 63.8 instead of 61.6 in the reference mix, and 6 to 25% more time in `Verify`. Builds, and
rows per CPU-second on three nodes, stayed within the noise.

## Changes

Each line compares builds just before and after the change, run at the same time on a busy VM.

| Change | Measure, µs per block | Before | After |
| --- | --- | --- | --- |
| Test templates against every literal of a regex | The two regexes | 299–311; 337–353 | 148–164; 115–154 |
| A bitmap of delimiters instead of a table of each template's pieces | One row | 233–270 | 161–236 |
| Private blocks in reused memory, with the two lines above and every fragment of a word | A match; kB allocated | 320–355; 177 | 176–177; 24 |
| S2 and raw planes instead of zstd and Huffman codes, where every read needs them | A match; one row | 153–178; 225–272 | 134–164; 184–244 |
| AVX2 unpacking, positions without codes, and immediate reuse after a sparse fetch, with the line above | One row; one in 50 | 225–258; 520–686 | 152–162; 322–349 |
| Grams in the word table | Blocks read for the three rare patterns | 75 | 22, 1, 0 |

- **Private blocks.** To cache a block cost more than to decode it. One reader now owns a block, a scan hands it to the fetch through a short
  list, and only its fourth decode goes to the cache.
- **Grams** leave out what a number can contain, so they come from templates alone. Their hashes have 13 bits, which bounds them at about
  2.5 B per row of random text; they take 0.2 to 0.4 here. Real text has more distinct grams than the generator's, and will skip fewer blocks.

## First pages

Timestamps in all processes showed that a quiet node, with its one Go processor, sent the requests that confirm a snapshot only after the
read that they should overlap. A page with a word also waited at three or four barriers, and the client spent a fifth of a page on page faults.

Two clusters with 10 million rows took turns on the same four cores. A cell is the latency with the change over that without, from four runs of
32 queries, which vary by about 0.1.

| Change | Newest | With a word | Trace ID |
| --- | --- | --- | --- |
| The client touches a page's memory while it waits, and has a faster JSON decoder; three alternating runs | 0.63–0.88 | 0.81–1.09 | 0.67–1.24 |
| One queue of shrinking steps, each of which renders its matches, instead of waves | 0.97 | 0.91 | 0.97 |
| Steps of one block, no margin, and rendering by position | 0.99 | 0.95 | 1.05 |
| Yield to the confirmation only on one processor, and start helpers before the first step of a word; **the latter dropped** | 0.97 | 1.15 | 1.02 |
| A timer slack of 10 µs for the whole process; **not kept**, for its [cost to appends](append-path.md) | 0.93 | 0.95 | 0.85 |
| That slack for the threads of parallel work, until they run a build or meet contention | 0.99 | 0.98 | 0.88 |

The last took 42.7 and 43.4 µs of CPU per row of the reference mix on five nodes, against 41.1 and 42.4. It is therefore limited to scans of
parts alone that return their rows too. Of a newest page of 3.3 ms, 0.7 pass before the scan, 0.3 in it, 0.95 in rendering, and 1.2 after it.

All changes together, in six runs each of `scripts/compare.sh --repetitions 4 --pages 30 --lines newest,next,trace`, four at a time on a dedicated VM:

| | `2e2c499`, ms | Gain over the peer | `4b0c344`, ms | Gain | Target |
| --- | --- | --- | --- | --- | --- |
| Newest | 2.8–3.5 | 14–19 | 2.3–2.9 | 18–25 | 20, **missed in three runs** |
| With a word | 6.8–9.5 | 11–17 | 4.2–6.6 | 14–24 | 20, **missed in two** |
| Trace ID | 2.7–3.4 | 1.6–2.0 | 2.0–2.6 | 1.98–2.7 | 2, **missed in one** |

## Failures and what remains

- **We expected S2 to save a third**, from decoding one column repeatedly: 23 against 92 µs. The processor had learned its branches. Over
  distinct blocks it saves about a tenth.
- **The profile is flat again**: some 25 passes over a block's rows, none above 11%. A header with random access would save a tenth of a
  one-row fetch, which usually gets its header from the scan anyway. Not built.
- **A block costs a node two to three times as much as the benchmark**, probably because its cores have just woken. So a page with a word
  gained far less than its blocks did.
- **An export lost 2 to 7%** of its rows per CPU-second in four alternating pairs. To keep the blocks that several pages read won nothing back. Removed.
- Not built: blocks of their own for rows of high severity. Most rare words are in errors, so sparse pages would read about a thirtieth as many blocks.
  Every dense page would merge two sequences of blocks.
