#!/usr/bin/env bash
# Plays a whole plan as processes on this machine, and prints what control's members cost before, during and after its cut.
#
#   rehearse.sh PLAN DIR
#
# DIR must not exist. It is left with the logs and reports. This needs root, iproute2 and nftables, and about 40 MB for each node.
set -euo pipefail

if [ $# -ne 2 ]; then
  echo "usage: $0 PLAN DIR" >&2
  exit 2
fi
# In namespaces of its own, no port is taken and no process outlives the script.
[ $$ = 1 ] || exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
ip link set lo up
plan=$1 dir=$2
mkdir "$dir"

controls=0 stores=3 routers=1 generators=1 cold_stores=0 cut=()
# shellcheck source=/dev/null
source "$plan"

# Each zone is a host, and a fourth has the generators and the cold store. The group id of a process tells its host.
for ((line = 0; line < controls + stores + routers + generators + cold_stores; line++)); do
  echo "127.0.$((line < controls + stores + routers ? line % 3 + 1 : 4)).1"
done >"$dir/hosts"
play() { setpriv --regid "500$1" --clear-groups "$(dirname "$0")/run.sh" "$plan" "$dir/hosts" "127.0.$1.1" "$dir/data" "$dir/logs"; }
for host in 1 2 3; do GOMAXPROCS=2 play $host & done
play 4 &
loading=$!

# cut_off drops what zone c and the other zones send each other. The generators still reach every router.
cut_off() {
  nft -f - <<RULES
table ip cut {
  chain leaving {
    type filter hook output priority 0
    meta skgid 5003 ip daddr { 127.0.1.1, 127.0.2.1, 127.0.4.1 } meta mark set 1
    meta skgid { 5001, 5002 } ip daddr 127.0.3.1 meta mark set 1
  }
  chain arriving { type filter hook input priority 0; meta mark 1 drop; }
}
RULES
}

# sample prints the time, the phase, and the processor ticks that each member of control has used.
sample() {
  local ticks=() stat
  for member in 0 1 2; do
    stat=/proc/$(cat "$dir/data/$( ((controls)) && echo c || echo s)$member.pid" 2>/dev/null || echo none)/stat
    ticks+=("$(awk '{ print $14 + $15 }' "$stat" 2>/dev/null || echo 0)")
  done
  echo "$EPOCHREALTIME $1 ${ticks[*]}"
}

until start=$(grep -soP 'The load starts at \K[0-9TZ:-]+' "$dir/logs/shard-0.log"); do
  kill -0 $loading || { cat "$dir/logs/shard-0.log" && exit 1; }
  sleep 1
done
start=$(date -d "$start" +%s) phase=before
while kill -0 $loading 2>/dev/null; do
  if [ $phase = before ] && ((${#cut[@]} && EPOCHSECONDS >= start + cut[0])); then
    cut_off
    phase="cut"
  elif [ $phase = cut ] && ((EPOCHSECONDS >= start + cut[1])); then
    nft delete table ip cut
    phase=after
  fi
  ((EPOCHSECONDS < start)) || sample $phase >>"$dir/ticks"
  sleep 1
done

failed=0
wait $loading || failed=1
wattshed bench merge "$dir"/logs/shard-*.json || failed=1
grep -h 'The cluster formed' "$dir/logs/shard-0.log"
echo "Each control member's mean and worst 5 s, in % of a core:"
awk '{ for (i = 1; i <= 5; i++) seen[NR, i] = $i }
  function busy(back, i) { return $i < seen[NR - back, i] ? 0 : ($i - seen[NR - back, i]) / ($1 - seen[NR - back, 1]) }
  NR > 1 { if (!count[$2]++) order[++phases] = $2; for (i = 3; i <= 5; i++) sum[$2, i] += busy(1, i) }
  NR > 5 { for (i = 3; i <= 5; i++) if (busy(5, i) > worst[$2, i]) worst[$2, i] = busy(5, i) }
  END { for (p = 1; p <= phases; p++) {
    printf "%-7s", order[p]
    for (i = 3; i <= 5; i++) printf "%5.0f /%3.0f", sum[order[p], i] / count[order[p]], worst[order[p], i]
    print "" } }' "$dir/ticks"
# shellcheck disable=SC2046 # one id a word
kill -KILL $(cat "$dir"/data/*.pid) && sleep 1
rm -rf "$dir/data"
exit $failed
