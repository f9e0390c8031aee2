#!/usr/bin/env bash
# Starts CLUSTER_SIZE nodes (default 30) on this machine and runs `tollway bench` with the given arguments on them.
# TOLLWAY_BINARY selects another version of the nodes. KILL_AFTER kills the last node after that many seconds, and
# sends it no load. SERVER_CORES and DRIVER_CORES are taskset lists for the nodes and the load generator, and
# NODE_ARGUMENTS is added to the arguments of `tollway up`.
set -euo pipefail

node_count=${CLUSTER_SIZE:-30}
base_port=${BASE_PORT:-7400}
all_cores=$(grep -Po 'Cpus_allowed_list:\s*\K.*' /proc/self/status)
read -ra node_arguments <<<"${NODE_ARGUMENTS:-}"
work_directory=$(mktemp -d)
trap 'kill "$launcher_pid" 2>/dev/null; wait; rm -rf "$work_directory"' EXIT

go build -C "$(dirname "$0")/.." -o "$work_directory/tollway" ./cmd/tollway
taskset -c "${SERVER_CORES:-$all_cores}" "${TOLLWAY_BINARY:-$work_directory/tollway}" up --nodes "$node_count" --base-port "$base_port" \
	--data-dir "$work_directory/cluster" "${node_arguments[@]}" >/dev/null &
launcher_pid=$!
until [[ -f $work_directory/cluster/cluster.json ]]; do
	kill -0 "$launcher_pid"
	sleep 0.1
done

if [[ -n ${KILL_AFTER:-} ]]; then
	node_count=$((node_count - 1))
	last_pid=$(grep -o '"pid": *[0-9]*' "$work_directory/cluster/cluster.json" | tail -n 1 | grep -o '[0-9]*$')
	(sleep "$KILL_AFTER" && kill -9 "$last_pid") &
fi
addresses=()
for ((index = 0; index < node_count; index++)); do
	addresses+=(--address "127.0.0.1:$((base_port + 10 * index))")
done
taskset -c "${DRIVER_CORES:-$all_cores}" "$work_directory/tollway" bench "${addresses[@]}" "$@"
