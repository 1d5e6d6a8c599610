#!/bin/bash
# Runs rows of docs/benchmarks.md, one after another, and prints a line for each. It needs jq.
#
#   go build -o wattshed ./cmd/wattshed
#   SERVERS=0-3 GENERATOR=4-7 tools/traffic.sh scattered gzip
#
# The generator needs a CPU for each 500,000 points a second of collectors' traffic, or 2,000,000 of large requests.
# Flags after -- go to every row, and override its own.
set -u

shape="--batch 5000 --meters 10000000 --duration 75s --warmup 15s --heat-at 30s --heat-for 30s"
# These rows are for servers on eight CPUs.
peak="--batch 5000 --meters 40000000 --duration 100s --warmup 20s --heat-at 30s --heat-for 70s --scattered"
# These rows are for servers on two CPUs. A refused batch comes again, so the connections set the offered load.
flood="--batch 5000 --meters 21000000 --interval 6s --duration 18s --heat-for 0s --scattered"
brief="--interval 1500ms --meters 1000000 --late-window 30s --scattered"
# These rows are for servers on 23 CPUs.
collectors="--meters 12000000 --duration 90s --heat-at 30s --heat-for 60s --stores 16 --routers 6 --cpu-each --queries 150"
# This row is for stores on 12 CPUs, and routers on the six of ROUTERS. The whole fleet triples for 15 s.
uneven="--meters 40000000 --scattered --stores 12 --routers 60 --router-cpus ${ROUTERS:-12-17} --uneven-routers --pooled=false --connections 6000
  --aligned-share 0.2 --queries 500 --duration 120s --warmup 15s --heat-share 1 --heat-at 45s --heat-for 15s"
# These rows are for servers on ten CPUs. They are 30 M meters at five times the speed, so that stores seal while one dies and returns.
collapse="--batch 5000 --meters 6000000 --interval 3s --late-window 3m --max-delay 2m --partitions 570 --queries 400 --connections 528
  --stores 6 --routers 3 --cpu-each --duration 7m --warmup 10s --heat-at 3m30s --heat-for 3m30s --kill-at 4m15s --kill-for 14s"
# These rows are for servers on 16 CPUs. A tenth of the fleet delivers six hours, and then sends them again.
outage="--batch 5000 --meters 40000000 --duration 45m --warmup 18s --heat-for 0s --backlog 6h --backlog-at 27s --backlog-resent --audit-share 0.0003"

declare -A rows=(
  [collectors]="$collectors"
  [collectors-direct]="$collectors --pooled=false --shuffle=false"
  [collectors-mixed]="$collectors --scattered --jitter 400ms"
  [collectors-60]="$collectors --meters 40000000 --routers 60 --connections 6000 --queries 500"
  [collectors-uneven]="$collectors $uneven"
  [collectors-secure]="$collectors --secure --clock-spread 50ms"
  [collapse]="$collapse"
  [collapse-moving]="$collapse --reshape-every 10s"
  [resend]="$shape --scattered --heat-for 0s --duration 4m --backlog 150s --backlog-at 160s --backlog-drain 20s --backlog-resent"
  [outage]="$outage"
  [outage-by-meter]="$outage --backlog-by-meter"
  [outage-scattered]="$outage --scattered"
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
  [fields-64]="$shape --scattered --fields voltage,load,temperature,$(seq -s , -f f%g 3 63)"
  [backlog]="$shape --scattered --heat-for 0s --backlog 10m --backlog-at 15s --backlog-drain 1m"
  [replays]="$shape --scattered --replay-share 0.2"
  [all-new]="--meters 15000000 --duration 15s --heat-for 0s --scattered"
  [secure]="$shape --scattered --secure"
  [sealing]="$shape $brief"
  [cold]="$shape $brief --hot-retention 35s --cold-bucket 10s"
  [saturate]="$flood --saturate"
  [overload]="$flood --connections 400"
  [storm]="$flood --connections 2000"
  [twice]="--batch 5000 --meters 16000000 --scattered --duration 270s --warmup 15s --heat-share 1 --heat-at 20s --heat-for 60s"
  [reads]="$shape --scattered --queries 10000"
  [peak]="$peak"
  [half]="$peak --meters 20000000"
  [kill]="$peak --kill-at 50s"
  [reshape]="$peak --reshape-every 5s"
)

summary='def r: . * 10 | round / 10;
  "\(.writes.points / .writes.seconds / 1000 | round) k/s, \(.points_per_cpu_second / 1000 | round) k/CPU-s, " +
  "p50 \(.writes.waits.p50_ms | r) p99 \(.writes.waits.p99_ms | r) window \(.worst_window_p99_ms | r) " +
  "cutover \(.worst_cutover_p99_ms | r) longest \(.writes.waits.max_ms | round) ms, " +
  "arrears \(.servers.peak_arrears_seconds | r) s, \(.servers.peak_resident_bytes / 1073741824 | r) GiB, retried \(([.writes.retried[]] | add // 0) / .writes.points * 100 | r)%, " +
  "generator \(.writes.generator_busy * 100 | round)% busy, \(if .broken == [] then "clean" else .broken end) \(.missed | map(.[:50]) | join("; "))"'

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
  read -ra flags <<<"${rows[$row]//$'\n'/ }"
  taskset -c "${GENERATOR:-4-7}" "${WATTSHED:-./wattshed}" bench --server-cpus "${SERVERS:-0-3}" --partitions 2000 \
    --audit-share 0.01 --report "$out/$row.json" "${flags[@]}" "$@" >"$out/$row.log" 2>&1
  echo "$row: $(jq -r "$summary" "$out/$row.json" || head -n 3 "$out/$row.log")"
done
