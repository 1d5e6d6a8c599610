#!/bin/bash
# Prints the processor time that a local cluster's servers use in a second, beside a given rate of the benchmark's small queries.
# A query's cost is the difference from a run with a rate of 0. Time runs about 30 times as fast as it does in a real cluster. It needs jq.
#
# Usage: tools/querycost.sh PROGRAM SERVER_CPUS METERS QUERIES_A_SECOND cached|uncached [FLAG OF BENCH]...
set -euo pipefail
program=$1 cpus=$2 meters=$3 rate=$4 cache=$5
warmup=36 seconds=12

dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
"$program" bench --meters "$meters" --interval 510ms --late-window 30s --max-delay 20s --batch 5000 --heat-for 0s --partitions 200 \
  --queries "$rate" --duration "$((warmup + seconds + 1))s" --audit-share 0.05 --server-cpus "$cpus" --dir "$dir" \
  --report "$dir/report.json" "${@:6}" >"$dir/log" 2>&1 &
bench=$!

# used prints the nanoseconds that the servers have run.
used() {
  for pid in $(pgrep -P "$bench"); do cat /proc/"$pid"/task/*/schedstat; done | awk '{sum += $1} END {printf "%.0f", sum}'
}

# evict keeps the runs and blocks out of the page cache.
evict() {
  python3 - "$dir" "$seconds" <<'PYTHON'
import contextlib, glob, os, sys, time
end: float = time.time() + int(sys.argv[2])
while time.time() < end:
    for name in glob.glob(sys.argv[1] + "/*/*/groups/*/*"):
        with contextlib.suppress(OSError), open(name, "rb") as file:
            if not name.endswith("partial"):
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    time.sleep(0.05)
PYTHON
}

sleep "$warmup"
before=$(used)
if [ "$cache" = uncached ]; then evict; else sleep "$seconds"; fi
after=$(used)
verdict=passed
# A run with a rate of 0 misses the gate that asks for queries, and must meet all the others.
wait "$bench" || jq -e '.broken + .missed == ["no queries ran beside the writes"]' "$dir/report.json" >/dev/null ||
  verdict="FAILED ($(tail -n 2 "$dir/log" | tr -s " \n" " "))"
echo "$meters meters, $rate queries/s, $cache: $(((after - before) / seconds / 1000000)) ms/s; $verdict; $(grep -m1 -o 'one meter  .*' "$dir/log" | tr -s ' ')"
