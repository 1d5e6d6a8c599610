#!/bin/bash
# Imports a fleet's year at 15 minutes into a new local cluster, from one pipe of CSV in order of time for each region.
# It prints the wall time, each process's processor time and peak memory, each group's share, and the fleet's totals.
#
# Usage: year.sh WATTSHED IMPORTCOST [METERS [REGIONS]]
# 100,000 meters need 20 GB under TMPDIR.
set -euo pipefail
wattshed=$1 generator=$2 meters=${3:-100000} regions=${4:-1}
folder=$(mktemp -d)
"$wattshed" up --dir "$folder" >/dev/null &
cluster=$!
trap 'kill $cluster; wait; rm -r "$folder"' EXIT
"$wattshed" schemes >/dev/null # It waits for the cluster.

TIMEFORMAT='import: %R s, processor %U + %S s'
imports=()
for ((region = 0; region < regions; region++)); do
	"$generator" -meters $((meters / regions)) -first $((region * meters / regions)) |
		(time "$wattshed" import --format csv 2>&1 | tail -n 2) &
	imports+=($!)
done
wait "${imports[@]}"

for pid in $(pgrep -P $cluster); do
	echo "server: processor $(ps -o times= -p "$pid") s, $(grep VmHWM "/proc/$pid/status")" | tr -s ' \t' ' '
done
du -sm "$folder"/cold/*/*/* | cut -f 1 | xargs echo "MiB in each group:"
TIMEFORMAT='query: %R s'
time "$wattshed" query aggregate --prefix m --from 400d --to 9d --format csv 2>/dev/null | tail -n 1
