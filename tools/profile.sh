#!/usr/bin/env bash
# Renews cmd/wattshed/default.pgo, the processor profile by which `go build` decides what to inline. A stale profile
# costs only speed. Run this from the top of the repository after changing the write path. It needs curl and jq.
set -euo pipefail

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
go build -trimpath -pgo=off -o "$work/wattshed" ./cmd/wattshed

# sample profiles every node for 20 s of a benchmark with the given flags.
sample() {
  "$work/wattshed" bench --partitions 2000 --duration 75s --heat-at 30s --heat-for 40s --queries 300 --audit-share 0.001 "$@" \
    >"$work/log" 2>&1 &
  sleep 50
  curl -sf "$(grep -o -m 1 'http://[0-9.:]*' "$work/log")/v1/status" | jq -r '.nodes[].http' |
    xargs -P 0 -I {} curl -sf -o "$work/$RANDOM-{}.profile" 'http://{}/debug/pprof/profile?seconds=20'
  wait
}

sample --meters 6000000 --stores 6 --routers 2 # collectors
sample --batch 5000 --meters 10000000 --jitter 40ms
sample --batch 5000 --meters 1000000 --interval 1500ms --late-window 30s --scattered # quick enough to seal blocks
go tool pprof -proto "$work"/*.profile >cmd/wattshed/default.pgo
