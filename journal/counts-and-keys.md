# Copies of a batch in counts and retries

**Problem.** A hedge or a retry stores a batch twice, in different shards or windows. Pages drop the second copy by its row
key. A count must agree with the pages without moving a key for each row.

| Option | Outcome |
| --- | --- |
| Remove copies when a Segment is built | Rejected unbuilt. Copies can be in different windows, and an old snapshot may see only the later one. |
| Send every key to the coordinator | Rejected unbuilt: 16 bytes for each row counted. |
| Replicas send one tally per batch, position and bucket | Chosen. The coordinator sums the tallies of each position, and takes the largest copy of each batch. |

The largest copy is right because copies differ only if a retry accepted rows that were too far in the future before. The cost
follows the number of batches, so requests of one row make a count as expensive as a scan of keys.

**Idempotency keys** reuse this. The key and the body determine the row keys, so a retry is one more copy. A table of recent keys
was rejected unbuilt: it needs replication and an expiry, after which a retry would repeat its rows. The price is that a
retry's bytes are stored again. `tollway bench` counts a quarter of its completed queries, and compares each count with its pages.
