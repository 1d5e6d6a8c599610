#!/bin/bash
# Prints how long a day's exchanges take to import into a local cluster, beside the labels of a fleet and its earlier exchanges.
# The day's meters are scattered over the whole fleet.
#
# Usage: tools/exchangecost.sh PROGRAM METERS EARLIER_EXCHANGES
set -euo pipefail
program=$1 meters=$2 earlier=$3
export WATTSHED_URL=http://127.0.0.1:18086

dir=$(mktemp -d)
"$program" up --stores 1 --fields kwh --dir "$dir/cluster" --http "${WATTSHED_URL#http://}" >"$dir/log" 2>&1 &
cluster=$!
trap 'kill "$cluster"; wait; rm -rf "$dir"' EXIT
until "$program" settings --field-kind kwh=register >/dev/null 2>&1; do sleep 1; done

# exchanges prints so many, each at a second of its own from a Unix time on.
exchanges() {
  awk -v n="$1" -v from="$2" -v meters="$meters" 'BEGIN {
    srand(from); print "meter,field,at,final,initial"
    for (i = 0; i < n; i++) printf "DE%011d,kwh,%d,%.3f,%.1f\n", int(rand() * meters) * 37, from + i, rand() * 90000, rand() * 20
  }'
}

# timed imports a table from standard input.
timed() {
  cat >"$dir/table.csv"
  TIMEFORMAT="$1: %R s"
  time "$program" "$2" import "$dir/table.csv"
}

awk -v meters="$meters" 'BEGIN {
  print "meter,feeder,region,_interval"
  for (i = 0; i < meters; i++) printf "DE%011d,F%d,R%d,15m\n", i * 37, rand() * meters / 200, rand() * 20
}' | timed "labels of $meters meters" labels
exchanges "$earlier" 1500000000 | timed "$earlier earlier exchanges" exchanges
for day in 1 2 3; do exchanges 5000 $((1700000000 + day * 86400)) | timed "5,000 exchanges" exchanges; done
printf 'meter,_rate\nDE00000000037,200\n' | timed "one _rate" labels
find "$dir/cluster" -name '*.labels.*' -printf '%f %s\n' -o -name '*.exchanges.*' -printf '%f %s\n' |
  awk '{sub(/\.[0-9]+ /, " "); bytes[$1] += $2} END {for (file in bytes) print file, bytes[file], "bytes"}' | sort
