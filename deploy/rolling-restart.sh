#!/usr/bin/env bash
# Restarts nodes one at a time, and goes on only while every other node is up and caught up.
#
#   rolling-restart.sh https://db1.example.net:8086 https://db2.example.net:8086 ...
#
# Each argument is a node's HTTP address. Its host must be reachable by ssh, with sudo for
# systemctl. WATTSHED_TOKEN and WATTSHED_CA are as for the other commands, and PATIENCE is how many
# seconds one node may take to come back.
set -euo pipefail

if [ $# -eq 0 ]; then
  echo "usage: $0 NODE_URL..." >&2
  exit 2
fi
patience=${PATIENCE:-600}
ask=(curl --silent --fail --output /dev/null ${WATTSHED_CA:+--cacert "$WATTSHED_CA"})
# A restarted router has its share again once a load balancer has noticed it, and the others have
# ended their connections, which last up to 20 s. Until then they have no room for the next one's load.
rebalance=25 balanced_at=0

urls=("${@%/}") excused=
# A node that stayed in maintenance would hold up the next run. It may be down, so any node is asked.
end_maintenance() {
  local via
  for via in "${urls[@]}"; do
    if [ -z "$excused" ] || wattshed maintenance "$excused" --url "$via" --for 0 >/dev/null; then
      excused=
      return 0
    fi
  done
  return 1
}
trap end_maintenance EXIT

for url in "${urls[@]}"; do
  host=${url#*://}
  host=${host%:*}
  router=false
  if "${ask[@]}" "$url/ping"; then
    router=true
    sleep $((balanced_at > SECONDS ? balanced_at - SECONDS : 0))
  fi
  wattshed status --url "$url" --wait "${patience}s" >/dev/null
  deadline=$((SECONDS + patience))
  until answer=$(wattshed maintenance --self --url "$url" --for "${patience}s" 2>&1); do
    # Where no restart could keep a majority, as with one control member, no other node is lacking.
    if [[ $answer == *"would lose its majority"* && $answer != *"since it lacks"* ]]; then
      echo "$answer; $url is restarted all the same" >&2
      break
    elif ((SECONDS >= deadline)); then
      echo "$answer; neither $url nor any node after it was restarted" >&2
      exit 1
    fi
    sleep 1
  done
  if [[ $answer =~ ([^[:space:]]+)" can stop now" ]]; then excused=${BASH_REMATCH[1]}; fi
  echo "Restarting $url"
  ssh "${host//[][]/}" sudo systemctl restart wattshed
  # Control can lag a quick restart by a second, so the node itself must say that it is ready.
  "${ask[@]}" --retry "$patience" --retry-max-time "$patience" --retry-delay 1 --retry-all-errors "$url/ready" || {
    echo "$url is not ready after $patience s; no other node was restarted after it" >&2
    exit 1
  }
  end_maintenance
  if $router; then balanced_at=$((SECONDS + rebalance)); fi
done
wattshed status --url "$1" --wait "${patience}s"
