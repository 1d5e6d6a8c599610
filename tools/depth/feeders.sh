#!/usr/bin/env bash
# Takes the figures of "Feeders" in journal/earlier-figures.md. It needs ./wattshed, ./depth, 32 CPUs and 80 GB under DIR.
#
# Usage: tools/depth/feeders.sh DIR forge, and then as often as wanted: tools/depth/feeders.sh DIR hour|year [FLAG...]
# The two may run at the same time. The flags go to `depth feeders`.
set -euo pipefail
dir=$1

# forge makes and labels a cluster, and sets it aside.
forge() {
  local name=$1 listed=$2
  ./depth forge --dir "$dir/$name" --kinds "${@:3}"
  ./depth feeders --dir "$dir/$name" --listed "$listed" --only '^$' --through '' --quiet 1.5
  mv "$dir/$name" "$dir/$name.forged"
}

# ask uses a copy of a cluster, since the writes stay in it. The servers have a range of CPUs, and the clients those up to a third.
ask() {
  local name=$1 first=$2 last=$3 end=$4
  rm -rf "${dir:?}/$name"
  cp -al "$dir/$name.forged" "$dir/$name"
  # Only blocks and summaries, which never change, stay linked.
  (cd "$dir/$name.forged" && find . -type f ! -name '*block*' ! -name '*.sum.*' -exec cp --parents --remove-destination -t "../$name" {} +)
  taskset -c "$((last + 1))-$end" ./depth feeders --dir "$dir/$name" --first-cpu "$first" --last-cpu "$last" \
    --keep-labels --beside-writes --warmup 18s "${@:5}"
}

writes='--batch 5000 --audit-share 0.00001'
case $2 in
  forge)
    forge hour 400 --meters 8000000 --groups 3 --routers 2 --partitions 400 --cold-days 0 --hot-days 0.0556 &
    forge year 2000 --meters 20000 --stores 15 --routers 4 --hot-days 1.05 --segments 32
    wait $!
    ;;
  hour) ask hour 0 5 7 --listed 400 --only 'every|silent|hot day' --for 150s --writes "$writes --meters 8000000 --queries 100" "${@:3}" ;;
  year) ask year 8 29 31 --only '^one' --quiet 1.5 --for 25s --writes "$writes --meters 40000000 --queries 500" "${@:3}" ;;
  *) echo "there is no step $2" >&2 && exit 2 ;;
esac
