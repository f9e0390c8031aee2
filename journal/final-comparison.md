# The final comparison

Commit `71c9f48` against `baseline` and the peer. [docs/performance.md](../docs/performance.md) has the commands and results.

## Method

One run of every line with the peer took 8.5 minutes, much of it in the peer's exports and pages. So `baseline` ran without the
peer, alternately with runs of the final commit and the peer on the same VM. Pages per repetition were cut from 100 to 50, and
exports ran apart on a shared VM, with one warm sample per run. The one full run of `baseline` with the peer, on a busy machine,
gave gains of 1.86 for intake, 11.0 and 4.3 for the newest rows, 1.25 for a trace ID, 0.83 for a substring and 1.26 for an export.

## Open findings

- **Requests of 100 rows** gained 1.33, 2.03 and 1.24, on a disk that two other clusters used. [Earlier runs](append-path.md) gave
  1.5 to 1.8. The spread is larger than any change since.
- **At 100 million rows**, pages and lookups took as long as at 10 million, and counts ten times the CPU. Intake cost 40% more CPU per
  row. The load average moved between 5 and 100 during those two runs, so that is not attributed; it was not profiled.
- **The newest rows** of a cold block took 1.1 to 3.2 ms to scan and 1.6 to 5.8 ms to fetch, on a busy machine. With a word, the scan
  of 6 to 97 blocks on one core was usually the larger part.
- **One first page of the incident took 1.2 s**, 10 to 20 s after the kill. The other two runs had at most 0.2 s. Its cause is unknown.
- **Isolation on one core** was worse than in [its entry](intake-isolation.md), so the later pause of continuations was suspected. Three
  simultaneous pairs of `scripts/isolation.sh --duration 36s --flood-start 10s` at a load average of about 22 show no difference. The
  flooded append p99 was 57.0, 32.8 and 34.8 ms before that change and 49.6, 32.9 and 44.0 ms after it; the quiet one was 8 to 16 ms.
