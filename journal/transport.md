# Transport between nodes

An append makes three calls per batch, and most connections of a 900-node fleet carry one call at a time. CPU per call
on a quiet connection therefore matters as much as on a busy one. The choice was between gRPC streams and a framed
protocol of our own.

## Against gRPC

    taskset -c 0 go test -run '^$' -bench . -benchtime 300ms ./journal/alternatives/transport

CPU µs per call, user plus system, for both ends in one process over loopback. The response has 8 bytes and is checked.
Three alternating runs on a shared AMD EPYC virtual machine (load average 5 to 16 on 32 cores), so differences under
about 20% are noise.

| Cores | Request | In flight | rpc | gRPC stream |
| --- | --- | --- | --- | --- |
| 1 | 200 B | 1 | 26.8, 21.9, 22.1 | 34.3, 24.7, 25.3 |
| 1 | 200 B | 32 | 6.2, 4.2, 4.7 | 5.4, 4.7, 4.6 |
| 1 | 50 kB | 1 | 49.5, 54.0, 45.1 | 67.7, 86.6, 53.2 |
| 1 | 50 kB | 32 | 76.2, 67.7, 49.5 | 65.7, 67.8, 44.9 |
| 2 | 200 B | 1 | 47.1, 31.9, 47.3 | 49.9, 41.3, 58.8 |
| 2 | 200 B | 32 | 10.9, 8.0, 10.1 | 6.7, 8.6, 8.9 |

**The expected gain of several times did not appear.** rpc uses 6 to 38% less CPU with one call in flight, and is level
or worse with 32. The gRPC side is a best case, though: raw bytes, no checksum, no cancellation, and a handler that runs
on the receiving goroutine. A journal handler waits for a sync, so a real stream would need the same call IDs, workers
and contexts on top.

We keep rpc for the quiet case, which is the common one, and because it runs unchanged over `memnet` in the simulation.
One run that was not pinned to cores cost 168 and 195 µs for the first row, probably from waking idle virtual CPUs.

## Each mechanism by itself

One core, 200 B, the same runs, with one mechanism disabled at a time.

| Variant | 1 in flight | 32 in flight |
| --- | --- | --- |
| As built | 26.8, 21.9, 22.1 | 6.2, 4.2, 4.7 |
| Every frame goes through the writing goroutine | 23.8, 25.2, 24.0 | 4.9, 4.1, 5.1 |
| The caller always writes its own frame | 21.3, 23.4, 27.2 | 16.4, 17.5, 20.4 |
| The writing goroutine does not yield first | 22.1, 23.7, 26.8 | 17.5, 17.8, 22.1 |
| A new goroutine per request (16 KiB of stack used) | 23.5, 24.6, 29.2 | 5.7, 6.0, 9.3 |

- Coalescing gains almost four times, but only with the yield. Without it the writer runs as soon as the first caller
  blocks, and finds one frame.
- The caller's non-blocking write saves about 2 µs on a quiet connection, which is within the noise.
- Reusing workers saves 1 to 2 µs.

## Rejected without building

- **A limit on handlers or outstanding calls per connection.** Sequencers call followers on the class that brings them
  appends. Two nodes whose limits are filled by appends would each wait for the other's replication calls.
- **Write deadlines to honour the context.** An expired one corrupts a TLS stream.
- **Silence measured in elapsed time.** A process that resumes after a pause would close all its connections. Counting
  health checks avoids that, and a call sets no timer.
- **Probing only while calls are outstanding.** Callers with short timeouts leave none, and the connection would stay in
  TCP's exponential backoff after a partition heals. An unanswered request counts even after its caller has returned.

## Not done

In these runs each received payload was a fresh allocation, because decoders may keep it. Large payloads have since moved to
pooled buffers, and this comparison was not repeated. Recovery from a partition was tested on `memnet` only.

## Memory of clients' requests

gRPC buffers and decompresses a whole message before a handler can see its size, and has no deadline for it. Slots that each
assume 64 MiB would let three stalled clients block all others, and so would a reservation of the declared size. The handler
therefore reads gRPC's transport stream itself, through methods outside its stable API, and shares the HTTP code: buffers count
against a budget as they grow, and one request at a time may exceed it, which prevents a deadlock. The stream window is a static
64 KiB, since a dynamic one lets each waiting call buffer 16 MiB. A larger message needs one more round trip, and one per MiB.

A buffer is up to eight times what its client has sent, so clients that stalled after 16 MiB in all still filled the budget for
2 minutes. A request is now interrupted if it has sent under 16 KiB in a second while another waits for memory. A higher minimum rate
would let many honest clients on one slow link abort each other for ever. A gRPC read shows no progress until it is complete, so its size
follows the client's rate.
