#!/usr/bin/env bash
# A prototype of serving queries from a low-priority child process. Each node's cores run two processes: one takes only
# appends and builds, and one under SCHED_IDLE, with its own copy of the history, takes the slow readers and the scans.
# They exchange nothing, so this is the best case of that design. Compare the first report with scripts/isolation.sh.
set -euo pipefail
cd "$(dirname "$0")/../.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

go build -o "$work_directory/tollway" ./cmd/tollway
printf '#!/bin/sh\nexec chrt --idle 0 %s "$@"\n' "$work_directory/tollway" >"$work_directory/idle"
chmod +x "$work_directory/idle"
TOLLWAY_BINARY=$work_directory/idle BASE_PORT=$((${BASE_PORT:-7400} + 30)) \
	scripts/isolation.sh --rows-per-second 100 --flood-start 15s >"$work_directory/report" &
scripts/isolation.sh --queries-per-second 0 --slow-readers 1 --scan-flood 0
wait
cat "$work_directory/report"
