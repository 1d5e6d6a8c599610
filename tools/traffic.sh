#!/bin/bash
# Runs rows of docs/benchmarks-traffic.md, one after another, and prints a line for each. It needs jq.
#
#   go build -o wattshed ./cmd/wattshed
#   SERVERS=0-3 GENERATOR=4-7 tools/traffic.sh scattered gzip
#
# Flags after -- go to every row, and override its own.
set -u

shape="--meters 10000000 --duration 75s --warmup 15s --heat-at 30s --heat-for 30s"
# These rows are for servers on eight CPUs.
peak="--meters 40000000 --duration 100s --warmup 20s --heat-at 30s --heat-for 70s --scattered"
# These rows are for servers on two CPUs. A refused batch comes again, so the connections set the offered load.
flood="--meters 21000000 --interval 6s --duration 18s --heat-for 0s --scattered"
brief="--interval 1500ms --meters 1000000 --late-window 30s --scattered"

declare -A rows=(
  [regional]="$shape"
  [scattered]="$shape --scattered"
  [shuffled]="$shape --scattered --shuffle"
  [ids-10]="$shape --scattered --id-bytes 10"
  [ids-96]="$shape --scattered --id-bytes 96"
  [gzip]="$shape --scattered --gzip"
  [batch-1]="$shape --scattered --batch 1 --meters 100000"
  [batch-100]="$shape --scattered --batch 100 --meters 4000000"
  [batch-20000]="$shape --scattered --batch 20000"
  [connections]="$shape --scattered --batch 1000 --connections 6000"
  [jitter]="$shape --scattered --jitter 40ms"
  [decimals]="$shape --scattered --long-decimals"
  [backlog]="$shape --scattered --heat-for 0s --backlog 10m --backlog-at 15s"
  [replays]="$shape --scattered --replay-share 0.2"
  [all-new]="--meters 15000000 --duration 15s --heat-for 0s --scattered"
  [secure]="$shape --scattered --secure"
  [sealing]="$shape $brief"
  [cold]="$shape $brief --hot-retention 35s --cold-bucket 10s"
  [saturate]="$flood --saturate"
  [overload]="$flood --connections 400"
  [storm]="$flood --connections 2000"
  [peak]="$peak"
  [half]="$peak --meters 20000000"
  [kill]="$peak --kill-at 50s"
  [reshape]="$peak --reshape-every 5s"
)

summary='def r: . * 10 | round / 10;
  "\(.writes.points / .writes.seconds / 1000 | round) k/s, \(.points_per_cpu_second / 1000 | round) k/CPU-s, " +
  "p50 \(.writes.waits.p50_ms | r) p99 \(.writes.waits.p99_ms | r) window \(.worst_window_p99_ms | r) " +
  "cutover \(.worst_cutover_p99_ms | r) longest \(.writes.waits.max_ms | round) ms, " +
  "\(.servers.peak_resident_bytes / 1073741824 | r) GiB, retried \(([.writes.retried[]] | add // 0) / .writes.points * 100 | r)%, " +
  "\(if .broken == [] then "clean" else .broken end) \(.missed | map(.[:50]) | join("; "))"'

chosen=()
while (($#)) && [[ $1 != -- ]]; do
  [[ -v rows[$1] ]] || { echo "there is no row $1; choose from ${!rows[*]}" >&2; exit 2; }
  chosen+=("$1")
  shift
done
shift $(($# > 0))

out=${OUT:-$(mktemp -d)}
echo "Reports and logs go to $out." >&2
for row in "${chosen[@]}"; do
  read -ra flags <<<"${rows[$row]}"
  taskset -c "${GENERATOR:-4-7}" "${WATTSHED:-./wattshed}" bench --server-cpus "${SERVERS:-0-3}" --partitions 2000 \
    --audit-share 0.01 --report "$out/$row.json" "${flags[@]}" "$@" >"$out/$row.log" 2>&1
  echo "$row: $(jq -r "$summary" "$out/$row.json" || head -n 3 "$out/$row.log")"
done
