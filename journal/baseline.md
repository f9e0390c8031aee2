# Baseline

The tag `baseline` is commit `607cb3f6512e6fbadc7182d2e20608e1db3d0cd8`: the first with the whole path from OTLP to
checked pages, and with passing lint and tests. Later versions are measured against it.

Five nodes on five cores of an 8-core AMD EPYC VM with ext4, and the generator on the other three; one run:

```sh
tollway up --nodes 5 --data-dir DIR
tollway bench --addresses ... --duration 10m --scale 0.0056 --seed 1 --abandoned-cursors 10000
```

That is the five nodes' share of the reference load: 16,796 rows/s and 3.7 queries/s, plus 17 abandoned cursors a second.

| Class | Count | p50, ms | p99, ms | p99 of the worst 10 s |
| --- | --- | --- | --- | --- |
| Append | 46,865 | 3.9 | 8.7 | 14.6 |
| First page | 1,983 | 16.4 | 134.6 | 499.7 |
| Continuation | 1,752 | 9.0 | 57.2 | 112.5 |
| ID lookup, 1 h | 152 | 36.3 | 91.3 | 91.6 |
| Scan, progress | 45 | 48.9 | 1,051 | 1,051 |
| Export, continuation | 762 | 7.2 | 96.8 | 458.8 |

- Nothing was refused, failed or incomplete. The checker saw 14,946,031 rows in 25,635 pages, with no violation. The
  audit read all 10,077,523 rows, and 100 abandoned cursors were resumed after the load.
- Server CPU was 74.7 µs per row, queries included. The largest node had 1,313 MiB.
- Journal bytes over all nodes, every 65 s: 237, 242, 266, 283, 231, 239, 262, 278, 223 and 269 MiB. Segments grew to 1,956 MiB.

Two earlier 10-minute runs, of slightly older code, also had no violation. One shared its disk with fault tests, and its
append p99 was 1,960 ms: every shard had a file of its own, and creating and deleting them saturated the disk.

## Real clients

telemetrygen v0.161.0 sent 20 logs, metrics and traces over each transport, and sums, histograms and exponential
histograms over gRPC; every row came back. All 14 public OTLP JSON samples answered 200. Two with times past int64 and one
with a zero metric time reported one rejection each, two have no rows, and the other nine were stored.
