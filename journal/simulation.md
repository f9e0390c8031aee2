# Deterministic simulation

A failure under faults is only easy to fix if it replays. The usual way is to write every protocol as an event loop, and
leave the goroutines around it untested. The aim here is to replay the real code.

| Option | Result |
| --- | --- |
| `testing/synctest` | Virtual time, but the scheduler, `select` and map order stay random. We use it for unit tests. |
| Native, `GOMAXPROCS=1` | Three runs of the test guest gave three different traces. |
| `GOOS=wasip1` under wazero | One thread and no preemption; time and randomness come only from the host. Chosen. |

## The runner

`internal/simulation/runner` seeds the guest's random source, which the Go runtime uses for `select`, maps, `math/rand`
and `crypto/rand`. The clock starts at 2027-01-01 and jumps when the guest sleeps. Each reading also advances it by a
seeded step of up to 2 µs, so that loops that poll the clock end. Computation takes no virtual time.

The test guest runs 5 endpoints and 100 goroutines, with 2,000 calls, a partition, a kill, disk crashes and about 15
garbage collections. It hashes every event's time, outcome and heap address. Each of 24 seeds replayed identically while
the others ran concurrently. A second process with its own compilation did the same, and gave the same hash for the one
seed compared.

## A seed alone changes too little

The wasip1 scheduler is first-in, first-out and never preempts. The guest is therefore built with `go build -overlay`
and two changes to the standard library.

| Change | Without | With |
| --- | --- | --- |
| The scheduler takes a random runnable goroutine | 8 goroutines finish in 1 order over 20 seeds | at least 10 orders |
| One `Lock` or `RLock` in eight yields first | a planted lost update appears for 0 of 40 seeds | for some seeds and not others |

The first attempt set the runtime's own `randomizeScheduler` constant, and changed nothing. It mostly randomizes the
`runnext` slot, which wasm does not use.

A patch that no longer matches the Go release fails `Compile` and names the file.

## Speed

`go test -run '^$' -bench . ./internal/simulation/runner`, single runs on 4 cores of a shared AMD EPYC virtual machine.

| Step | Time |
| --- | --- |
| `Compile` of the test guest | 12 to 17 s |
| Start and exit | 12 ms |
| One idle hour of 5 endpoints, each with a 1 s timer | 0.5 s |
| The 2,000-call scenario | 1.1 s; natively 0.5 s, in real time, with its network delays |

## Limits

- Goroutines switch only where they block, yield or take a lock. Races between atomic operations, and data races, are
  left to the race detector.
- A seed replays for one program and Go version. Adding a log line can change the schedule.
- The context stops a guest at its next use of the clock. A loop that neither reads the clock, blocks nor allocates
  cannot be stopped.
- A guest has at most 4 GiB of memory. It must not use `os/signal`, whose receiver spins under wasip1.
- The go command does not overlay files in the module cache, so `Compile` needs an installed toolchain, not one that
  `GOTOOLCHAIN` downloaded.
