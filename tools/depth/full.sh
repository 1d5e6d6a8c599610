#!/bin/bash
# Takes the figures of "A full cluster" in docs/benchmarks.md. It needs ./wattshed, ./depth, 32 CPUs and 50 GB under DIR.
#
# Usage: tools/depth/full.sh DIR STEP...
# The steps are forge-days, and then days; and forge-year, and then lists, sums, upkeep or flood.
set -euo pipefail
dir=$1

forge() { ./depth forge --dir "$dir/$1" "${@:2}"; }

# on runs a command of depth against a cluster. The servers have a range of CPUs, and the client those up to a third.
on() {
  local name=$1 first=$2 last=$3 end=$4
  taskset -c "$((last + 1))-$end" ./depth "$5" --dir "$dir/$name" --first-cpu "$first" --last-cpu "$last" "${@:6}" | sed "s/^/$name /"
}

year() { on year 0 25 31 "$@" --quiet 1.5; }

for step in "${@:2}"; do
  case $step in
    forge-days)
      forge small --meters 6000 --cold-days 3 --hot-days 1.05 &
      forge large --meters 60000 --cold-days 3 --hot-days 1.05 &
      forge wide --meters 4000000 --cold-days 0 --hot-days 0.022 --partitions 200
      ;;
    days)
      on small 0 4 5 ask --through export --only '^quarter' &
      on wide 6 10 11 ask --through http --only '^latest$|^silent|^meters' &
      on large 12 17 19 ask --through export --only '^quarter'
      on large 12 17 19 ask --through http --only '^top|^band'
      ;;
    forge-year) forge year --meters 20000 --stores 15 --routers 4 --hot-days 0.1 ;;
    lists) year ask --through http --only 'Berlin|Kolkata' ;;
    sums) year ask --through http --only 'sum by (hour|day in)' ;;
    upkeep) year upkeep --for 15s ;;
    flood) year flood --warmup 18s --for 15s --writes '--meters 40000000 --batch 5000 --audit-share 0.00001' ;;
    *) echo "there is no step $step" >&2 && exit 2 ;;
  esac
  for job in $(jobs -p); do wait "$job"; done
done
