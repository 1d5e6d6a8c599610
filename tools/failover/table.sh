#!/bin/bash
# Takes one run of each cell of "Failover and repair" in journal/earlier-figures.md, in about five minutes. Four clusters run side by side on
# CPUs 0 to 31. It needs what run.py does.
#
#   go build -o wattshed ./cmd/wattshed
#   sudo WATTSHED=$PWD/wattshed tools/failover/table.sh
set -u

failures=(slow-link:20:10 pause:20:10 slow-syncs:20:10 one-way:20:10 zone:20:10 kill:20:20)
repairs=(stolen-cpu:30:10 wipe:10:40 replace:10:40 kill-all:10:40)
scattered=(--meters 2400000 --link 150mbit -- --scattered --batch 5000)
collectors=(--meters 1725000 --link 106mbit --)

out=$(mktemp -d)
trap 'rm -r "$out"' EXIT

# play NAME CPUS FLAG... starts one cluster's run.
play() {
  taskset -c "$2" timeout 330 "$(dirname "$0")/run.py" --routers 3 "${@:3}" >"$out/$1" 2>&1 &
  runs+=($!)
}

play scattered-failures 0-6 "${failures[@]/#/--fault=}" "${scattered[@]}"
play scattered-repairs 7-13 "${repairs[@]/#/--fault=}" "${scattered[@]}" --reshape-every 5s
play collectors-failures 14-22 "${failures[@]/#/--fault=}" "${collectors[@]}"
play collectors-repairs 23-31 "${repairs[@]/#/--fault=}" "${collectors[@]}" --reshape-every 5s

status=0
for run in "${runs[@]}"; do
  wait "$run" || status=1
done
(cd "$out" && tail -n 40 -- *)
exit $status
