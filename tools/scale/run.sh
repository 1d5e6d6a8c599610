#!/usr/bin/env bash
# Runs one host's part of a benchmark on many machines. Start it on every host, with the same arguments but SELF.
#
#   run.sh PLAN HOSTS SELF DIR LOGS
#
# PLAN is a file of settings, such as full.plan. HOSTS lists one host a line. In that order they become the control
# members, stores, routers and load generators, and then the cold stores; the zones are a, b and c in turn. A host that
# is listed several times plays several parts. DIR takes the data and must be empty, and LOGS takes the logs and reports.
#
# The hosts share no start time: each counts from the threshold of scheme 2. The script returns when this
# host's generators have finished, and leaves the servers running; `kill $(cat DIR/*.pid)` ends them. The servers let
# anyone in, so use a private network.
set -euo pipefail

if [ $# -ne 5 ]; then
  echo "usage: $0 PLAN HOSTS SELF DIR LOGS" >&2
  exit 2
fi
self=$3 dir=$4 logs=$5
mapfile -t hosts <"$2"

# The settings that a plan may give.
controls=0 # hosts for control alone; with none, the first three stores are its members
stores=3 routers=1 generators=1
cold_stores=0 # the first serves the cold URL, and any others are its parts
latecomers=0  # so many of the stores start only when they are revived
port=7000     # line n of HOSTS uses this plus 2n, and the next
settings=()   # flags of `wattshed init`
fleet=()      # flags that `wattshed bench` and `wattshed bench ids` share
load=()       # the other flags of `wattshed bench`; with none, the cluster stays idle
faults=()     # each is "SECONDS_INTO_THE_LOAD ACTION WHOM": a fault_ function, and a pattern of names, or a word of is_target
# shellcheck disable=SC2034
cut=()        # the seconds between which zone c is to be cut off. That is left to the network, or to rehearse.sh
reserve=0     # --reserve-memory of each store
pause=5       # least seconds from that threshold to the start of the load
sampled=0     # 1 records where each host's time goes, which needs Python and a host for each node
patience=300  # seconds that the cluster has to form
# shellcheck source=/dev/null
source "$1"

first_router=$((controls + stores))
first_generator=$((first_router + routers))
cold_line=$((first_generator + generators))
if [ ${#hosts[@]} -lt $((cold_line + cold_stores)) ]; then
  echo "the plan needs $((cold_line + cold_stores)) hosts, and $2 lists ${#hosts[@]}" >&2
  exit 2
fi

peer_address() { printf '%s:%d' "${hosts[$1]}" $((port + 2 * $1)); }
http_address() { printf '%s:%d' "${hosts[$1]}" $((port + 2 * $1 + 1)); }
http_url() { printf 'http://%s' "$(http_address "$1")"; }
router_urls() { for ((r = first_router; r < first_generator; r++)); do http_url $r && echo; done | paste -sd,; }

# load_start waits until the node on a line knows scheme 2, and prints when the load begins, in Unix seconds.
load_start() {
  local threshold
  until threshold=$(curl -sf -m 5 "$(http_url "$1")/v1/schemes" | jq -er '.schemes[1].effective'); do
    ((SECONDS < patience)) || { echo "the cluster did not form in $patience s" >&2 && return 1; }
    sleep 1
  done
  # On a multiple of 10 s, the reports' windows are also those of sample.py.
  echo $((($(date -d "$threshold" +%s) + pause + 9) / 10 * 10))
}

# The functions from here to start_node act on the node that its variables line, name, roles and zone describe.
launch() {
  wattshed node --name "$name" --roles "$roles" --zone "$zone" --dir "$dir/$name" --insecure --reserve-memory "$reserve" \
    --listen "$(peer_address "$line")" --http "$(http_address "$line")" \
    --control "$(peer_address 0),$(peer_address 1),$(peer_address 2)" >>"$logs/$name.log" 2>&1 &
  echo $! >"$dir/$name.pid"
}

signal() { [ ! -e "$dir/$name.pid" ] || kill "-$1" "$(<"$dir/$name.pid")"; }
fault_pause() { signal STOP; }
fault_resume() { signal CONT; }
fault_kill() { signal KILL && rm "$dir/$name.pid"; }
fault_revive() { [ -e "$dir/$name.pid" ] || launch; }
fault_wipe() { fault_kill && rm -rf "${dir:?}/$name"; }
# fault_hog takes half of a one-core host, until fault_unhog.
fault_hog() {
  while :; do :; done &
  echo $! >"$dir/$name.hog.pid"
}
fault_unhog() { name=$name.hog fault_kill; }
# fault_restart does what deploy/rolling-restart.sh does to one node.
fault_restart() {
  local pid
  pid=$(<"$dir/$name.pid")
  wattshed status --url "$(http_url "$line")" --wait 1m >/dev/null
  kill "$pid"
  tail --pid "$pid" -s 0.1 -f /dev/null
  launch
  until curl -sf -o /dev/null "$(http_url "$line")/ready"; do sleep 0.1; done
  echo "$(date -u +%FT%T.%3NZ) $name is ready"
}
fault_kill_if_control_leader() {
  local leader
  leader=$(wattshed status --url "$(http_url "$line")" --json | jq -r '.nodes[] | select(.control_leader).name')
  # The wait lets the other members ask before there is a new leader.
  [ "$leader" != "$name" ] || { sleep 1 && fault_kill; }
}

in_front() { curl -sf -m 5 "$(http_url "$line")/metrics" | grep '^wattshed_front_replicas [1-9]' >/dev/null; }

# is_target reports whether a fault strikes this node. zone-c is a zone. front-2 is the third store of the write front, and joiner-c is
# each store of zone c that joins the front within 30 s. Those two go on meaning the stores that they first struck.
is_target() {
  local pattern=$1 limit=$((EPOCHSECONDS + 30))
  if [ -z "${chosen[$pattern]:-}" ]; then
    chosen[$pattern]=no
    case $pattern in
    front-*) in_front && [ "$(wattshed status --url "$(http_url "$line")" --json | jq -r ".front.stores[${pattern#*-}]")" = "$name" ] || return 1 ;;
    "joiner-$zone")
      ! in_front || return 1
      until in_front; do ((EPOCHSECONDS < limit)) && sleep 0.5 || return 1; done
      ;;
    esac
    chosen[$pattern]=yes
  fi
  [ "${chosen[$pattern]}" = yes ]
}

inflict() {
  local start at action pattern
  local -A chosen
  for fault in "${faults[@]}"; do
    read -r at action pattern <<<"$fault"
    [[ $name =~ ^($pattern)$ || $pattern == "zone-$zone" || $roles == *store && $pattern =~ ^(front-[0-9]+|joiner-$zone)$ ]] || continue
    start=${start:-$(load_start $((first_router + line % routers)))}
    sleep $((start + at > EPOCHSECONDS ? start + at - EPOCHSECONDS : 0))
    is_target "$pattern" || continue
    echo "$(date -u +%FT%T.%3NZ) $action $name"
    "fault_$action"
  done
}

# sample records the host's counters, for timetable.py.
sample() {
  "$(dirname "$0")/sample.py" "$dir/$name.pid" "$(http_url "$line")" 2>/dev/null >"$logs/$name.samples" &
  echo $! >"$dir/$name.sample.pid"
}

start_node() {
  local line=$1 name=$2 roles=$3 zones=(a b c)
  local zone=${zones[line % 3]}
  ((line < first_router - latecomers || line >= first_router)) && launch
  inflict >>"$logs/$name.faults" 2>&1 &
  ((!sampled)) || sample
}

start_cold_store() {
  local line=$1 name=cold$(($1 - cold_line)) layout=(--part) part
  if ((line == cold_line)); then
    layout=()
    for ((part = 1; part < cold_stores; part++)); do layout+=(--parts "$(http_address $((cold_line + part)))"); done
  fi
  wattshed cold-store --dir "$dir/$name" --insecure --listen "$(http_address "$line")" "${layout[@]}" >"$logs/$name.log" 2>&1 &
  echo $! >"$dir/$name.pid"
}

form() {
  wattshed bench ids "${fleet[@]}" >"$dir/sample.txt"
  ((cold_stores == 0)) || settings+=(--cold-url "$(http_url $cold_line)/wattshed")
  wattshed init --url "$(http_url 0)" --stores $((stores - latecomers)) --sample-meters "$dir/sample.txt" "${settings[@]}"
  echo "The cluster formed $SECONDS s after this host began."
  wattshed move 1 --url "$(http_url 0)"
}

generate() {
  local shard=$1 start
  ((shard > 0)) || form
  ((${#load[@]} > 0)) || return 0
  start=$(load_start $((first_router + shard % routers)))
  echo "The load starts at $(date -u -d "@$start" +%FT%TZ)."
  wattshed bench "${fleet[@]}" "${load[@]}" --url "$(router_urls)" --cores $first_generator --shard "$shard/$generators" \
    --start "$(date -u -d "@$start" +%FT%TZ)" --report "$logs/shard-$shard.json"
}

mkdir -p "$dir" "$logs"
running=()
for line in "${!hosts[@]}"; do
  if [ "${hosts[line]}" != "$self" ]; then
    continue
  elif ((line < controls)); then
    start_node "$line" "c$line" control
  elif ((line < 3)); then
    start_node "$line" "s$((line - controls))" control,store
  elif ((line < first_router)); then
    start_node "$line" "s$((line - controls))" store
  elif ((line < first_generator)); then
    start_node "$line" "r$((line - first_router))" router
  elif ((line < cold_line)); then
    generate $((line - first_generator)) >"$logs/shard-$((line - first_generator)).log" 2>&1 &
    running+=($!)
  elif ((line < cold_line + cold_stores)); then
    start_cold_store "$line"
  fi
done
failed=0
for pid in "${running[@]}"; do wait "$pid" || failed=1; done
((!failed))
