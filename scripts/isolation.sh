#!/usr/bin/env bash
# Starts three nodes, each pinned to its own NODE_CORES cores (default 1) with 1 GiB of memory, and measures appends
# before and beside slow readers and a scan flood. The load generator gets the other cores, and needs at least five
# per NODE_CORES. Run it under taskset to use one range of the machine's cores. Arguments are added to those of
# `tollway bench`.
set -euo pipefail

node_cores=${NODE_CORES:-1}
first_core=$(grep -Po 'Cpus_allowed_list:\s*\K[0-9]+' /proc/self/status)
base_port=${BASE_PORT:-7400}
work_directory=$(mktemp -d)
node_pids=()
trap 'kill "${node_pids[@]}" 2>/dev/null; wait; rm -rf "$work_directory"' EXIT
ulimit -n "$(ulimit -Hn)"

go build -C "$(dirname "$0")/.." -o "$work_directory/tollway" ./cmd/tollway
seeds=127.0.0.1:$((base_port + 2)),127.0.0.1:$((base_port + 12)),127.0.0.1:$((base_port + 22))
addresses=()
for index in 0 1 2; do
	port=$((base_port + 10 * index))
	addresses+=(--address "127.0.0.1:$port")
	taskset -c "$((first_core + index * node_cores))-$((first_core + (index + 1) * node_cores - 1))" \
		"${TOLLWAY_BINARY:-$work_directory/tollway}" serve \
		--data-dir "$work_directory/$index" --http "127.0.0.1:$port" --grpc "127.0.0.1:$((port + 1))" --peer "127.0.0.1:$((port + 2))" \
		--seeds "$seeds" --failure-domain "$index" --memory-mib 1024 --log-level error &
	node_pids+=($!)
done
for index in 0 1 2; do
	curl --silent --fail --retry 30 --retry-delay 1 --retry-all-errors --output /dev/null "127.0.0.1:$((base_port + 10 * index))/readyz"
done

taskset -c "$((first_core + 3 * node_cores))-$((first_core + $(nproc) - 1))" \
	"$work_directory/tollway" bench "${addresses[@]}" --backfill-rows 1000000 \
	--duration 60s --flood-start 20s --slow-readers 5000 --scan-flood $((150 * node_cores)) --audit-share 0 "$@"
for pid in "${node_pids[@]}"; do
	grep VmHWM "/proc/$pid/status"
done
