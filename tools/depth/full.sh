#!/bin/bash
# Takes the figures of "A full cluster" in journal/earlier-figures.md. It needs ./wattshed, ./depth, 32 CPUs and 70 GB under DIR.
#
# Usage: tools/depth/full.sh DIR forge CLUSTER...
#        tools/depth/full.sh DIR ask|upkeep|flood CLUSTER [flags of depth]
#
# A cluster is year, day or wide. With -tenth after its name it has a tenth of the meters, and with -500 it has 500 groups in place of 15.
# A flood's writes stay in its cluster, so run that last.
set -euo pipefail
dir=$1 command=$2

forge() {
  local meters shape partitions=60 groups=15
  case $1 in
    year*) meters=20000 shape=(--routers 4 --hot-days 0.1) ;;
    day*) meters=200000 partitions=30 shape=(--cold-days 3 --hot-days 1.05) ;;
    wide*) meters=4000000 partitions=200 shape=(--cold-days 0 --hot-days 0.022) ;;
    *) echo "there is no cluster $1" >&2 && exit 2 ;;
  esac
  if [[ $1 == *-tenth* ]]; then meters=$((meters / 10)); fi
  if [[ $1 == *-500* ]]; then groups=500; fi
  ./depth forge --dir "$dir/$1" --stores 15 --meters "$meters" --groups "$groups" --partitions "$partitions" "${shape[@]}"
}

if [[ $command == forge ]]; then
  jobs=()
  for name in "${@:3}"; do
    forge "$name" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job"; done
  exit
fi

case $command-$3 in
  ask-year*) flags=(--only "'s sum by .*a year|^scattered meters by day(,| in Berlin)") ;;
  ask-day*) flags=(--only '^top|^band|^quarter' --through export,http) ;;
  ask-wide*) flags=(--only '^latest$|^silent|^meters') ;;
  upkeep-*) flags=(--for 15s) ;;
  flood-*) flags=(--warmup 18s --for 30s --writes '--meters 40000000 --batch 5000 --audit-share 0.00001') ;;
  *) echo "there is no command $command for $3" >&2 && exit 2 ;;
esac
# Each store and router has one CPU, the cold store the rest of the first 26, and the clients the others.
exec taskset -c 26-31 ./depth "$command" --dir "$dir/$3" --first-cpu 0 --last-cpu 25 --quiet 1.5 "${flags[@]}" "${@:4}"
