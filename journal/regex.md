# Regular expressions and text search

Figures are per 200-byte log message, from `go test -bench . ./internal/filter` on a shared 2.6 GHz EPYC under other load.
Ranges are over repeated runs, alternating where two versions are compared.

## Regular expressions

Package `regexp` has no DFA. Without a literal prefix it ran at 15 to 28 MB/s, far below the speed of decoding a column.

| Pattern | `regexp` (2 runs) | Literal prefilter and DFA (3 runs) | DFA construction |
| --- | --- | --- | --- |
| `(?i)timeout\|refused` | 8,500 to 13,300 ns | 640 to 680 ns | 110 µs |
| `\d{3}-\d{4}` | 7,100 to 8,200 ns | 580 to 650 ns | 40 µs |
| `\w+@\w+\.com` (the prefilter decides) | 12,100 to 12,600 ns | 105 to 220 ns | 50 µs |
| `in \d{8}ms` (a literal prefix) | 490 to 790 ns | 560 to 760 ns | 60 µs |

We build a DFA from the `regexp/syntax` program. It is built in full on first use, not lazily, so it is immutable and needs
no lock. It covers ASCII and at most 256 states; a value that leaves it goes to `regexp`. `FuzzRegex` compares the two.

- No other library was measured. `coregex` had no release that we could install, `regexp2` backtracks, and RE2 needs cgo
  or a WebAssembly runtime.
- Wrong guess: a branch that skips the dependent load while the state is unchanged. It mispredicts on prose: the first
  pattern took 850 to 1,050 ns.
- Left open: text that is not ASCII runs at the speed of `regexp`, after the prefilter.

`\b` gives no required token, because it knows only ASCII: `\bgate\b` matches inside the word `égate`.

## Words, substrings and tokens

| Change | Before | After |
| --- | --- | --- |
| Substring: compare three needle bytes at eight offsets, instead of `bytes.Contains`, which stops at each occurrence of the first byte | 210 to 270 ns | 120 to 155 ns |
| Word: the same loop, instead of two bytes with padded loads | 185 to 240 ns | 125 to 150 ns |
| Tokens: a bitmap of 64 bytes, instead of one dependent load per word | 630 to 720 ns | 510 to 610 ns |

The substring change has a cost: with a rare first byte `bytes.Contains` is faster (49 ns against 105 to 220 ns for `.com`).

Numbers get one token from their bits, not from their text, so a build formats no floats.
