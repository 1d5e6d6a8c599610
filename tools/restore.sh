#!/bin/bash
# Backs a cluster up in a heatwave and again after it, loses that cluster, restores one of another shape, and audits it.
# Flags go to `wattshed bench`, and override the ones below. It needs jq and curl, and the ports from PORT to PORT+2.
#
#   go build -o wattshed ./cmd/wattshed
#   METERS=40000000 SERVERS=0-11 GENERATOR=12-15 DIR=/data tools/restore.sh
set -euo pipefail

program=$(realpath "${WATTSHED:-./wattshed}") meters=${METERS:-1000000} port=${PORT:-18086}
seconds=${SECONDS_OF_LOAD:-75} all=$(taskset -cp $$ | awk '{print $NF}')
read -ra settings <<<"${SETTINGS:---partitions 2000}"
dir=$(mktemp -d -p "${DIR:-${TMPDIR:-/tmp}}")
bucket=http://127.0.0.1:$((port + 2))/backups/grid
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"/{lost,heir,bucket}; echo "Logs and reports are in $dir."' EXIT

# timed says how long a command took.
timed() {
  local what=$1 began=$EPOCHREALTIME
  shift
  "$@"
  awk -v what="$what" -v a="$began" -v b="$EPOCHREALTIME" 'BEGIN { printf "%s took %.1f s.\n", what, b - a }'
}

# await returns once a process has written a text to its log, and ends the script if the process ends first.
await() {
  until grep -qs "$3" "$2"; do
    kill -0 "$1" 2>/dev/null || { cat "$2"; exit 1; }
    sleep 0.1
  done
}

# up starts a cluster in a folder, and returns once it serves.
up() {
  local name=$1 port=$2
  shift 2
  taskset -c "${SERVERS:-$all}" "$program" up --dir "$dir/$name" --http "127.0.0.1:$port" "$@" >"$dir/$name.log" 2>&1 &
  cluster=$! url=http://127.0.0.1:$port
  await "$cluster" "$dir/$name.log" "Wattshed is up"
}

independent() {
  until curl -s "$url/v1/status" | jq -e '.health == "ok"' >/dev/null; do sleep 0.5; done
}

backup() { timed "$1" "$program" backup --url "$url" --to "$bucket" && du -sh "$dir/bucket"; }

taskset -c "${GENERATOR:-$all}" "$program" cold-store --dir "$dir/bucket" --delay "${DELAY:-20ms}" --listen "127.0.0.1:$((port + 2))" >"$dir/bucket.log" 2>&1 &
store=$!
await "$store" "$dir/bucket.log" serving
fleet=(--meters "$meters" --batch 5000 --scattered)
"$program" bench ids "${fleet[@]}" >"$dir/sample"
up lost "$port" --stores 3 --sample-meters "$dir/sample" "${settings[@]}"
taskset -c "${GENERATOR:-$all}" "$program" bench --url "$url" "${fleet[@]}" --duration "${seconds}s" --warmup 20s \
  --heat-at $((seconds / 3))s --heat-for $((seconds - seconds / 3))s --audit-share 0.01 --report "$dir/run.json" "$@" >"$dir/run.log" 2>&1 &
load=$!
sleep $((seconds / 2))
kill -0 "$load" 2>/dev/null || { cat "$dir/run.log"; exit 1; }
backup "The backup in the heatwave"
wait "$load" || echo "The run does not count."
jq -r '"The worst 10 s had a p99 of \(.worst_window_p99_ms | round) ms. \(.writes.points) points. Broken: \(.broken). Missed: \(.missed)."' "$dir/run.json"
backup "The second backup"
kill "$cluster"
wait "$cluster" || true
rm -rf "$dir/lost"

timed "Checking the backup" "$program" check-cold --cold-url "$bucket" --deep | tail -n 2
timed "Restoring until it served" up heir $((port + 1)) --stores "${HEIR_STORES:-4}" --restore-from "$bucket"
timed "The first read" "$program" query latest --url "$url" --meter "$(head -n 1 "$dir/sample")"
timed "Copying the rest" independent
kill "$store"
timed "The audit" "$program" bench audit "$dir/run.json" --url "$url" --report "$dir/audit.json" >"$dir/audit.log" 2>&1 || true
tail -n 1 "$dir/audit.log"
jq -c .audit "$dir/audit.json"
jq -e '.broken == []' "$dir/audit.json" >/dev/null
echo "The restored cluster has every audited point."
