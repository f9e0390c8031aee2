#!/usr/bin/env bash
# Runs `tollway bench` with the given arguments on a new cluster of 5 nodes, and prints the CPU per row and the
# latencies. The first argument is plain or tls. Alternate the two.
set -euo pipefail

mode=$1
shift
base_port=${BASE_PORT:-7400}
work_directory=$(mktemp -d)
trap 'kill "$launcher_pid" 2>/dev/null; wait; rm -rf "$work_directory"' EXIT

up_arguments=(--data-dir "$work_directory/cluster" --base-port "$base_port" --seal-interval 2s)
if [[ $mode == tls ]]; then
	up_arguments+=(--secure)
	export TOLLWAY_CA_FILE=$work_directory/cluster/secrets/ca.crt TOLLWAY_TOKEN_FILE=$work_directory/cluster/secrets/admin.token
fi
go build -C "$(dirname "$0")/.." -o "$work_directory/tollway" ./cmd/tollway
"$work_directory/tollway" up "${up_arguments[@]}" >/dev/null &
launcher_pid=$!
until [[ -f $work_directory/cluster/cluster.json ]]; do
	kill -0 "$launcher_pid"
	sleep 0.1
done

addresses=$(seq -s , -f 127.0.0.1:%g "$base_port" 10 $((base_port + 40)))
"$work_directory/tollway" bench --address "$addresses" "$@" | grep -E '^(Load|class|append|first_page|continuation|Server CPU|Checked)' | cut -c 1-100
