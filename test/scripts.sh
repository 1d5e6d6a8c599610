# shellcheck shell=bash
# What test/known/run and test/fixed/run share. They define report, which takes a script, and then call run_all.

# run_script runs a script in a namespace of processes, so that all which it starts end with it. It sets code, log and last.
run_script() {
  local folder
  folder=$(mktemp -d -p "$out")
  chmod a+x "$folder" # nginx and Mosquitto give up root.
  code=0 log=$folder.log
  TMPDIR=$folder timeout --foreground -s KILL "$limit" unshare --pid --kill-child --mount-proc python3 "$1" >"$log" 2>&1 || code=$?
  rm -rf "$folder"
  # Python also exits with 1 for an error outside the case, so the verdict is taken from the last line too.
  last=$(tail -n 1 "$log" | cut -c1-200)
}

# lacks_releases says so, and succeeds, if a script needs the released programs and they are not there.
lacks_releases() {
  [ -z "${WATTSHED_RELEASES:-}" ] && grep -q WATTSHED_RELEASES "$1" &&
    echo "$1: skipped, since it needs the programs that .ci/releases builds in WATTSHED_RELEASES"
}

finish() {
  jobs -pr | xargs -r kill -KILL || true
  flock "$out" rm -rf "$out" # Every script's shell shares this lock until it has ended.
}

# run_all reports on the named scripts, or all of the present folder, side by side. It fails if a report does.
run_all() {
  local width=${JOBS:-$1} source=${PWD%/test/*}
  shift
  set -- "${@#test/*/}"
  limit=180 # seconds for each script
  [[ $* != *long/* ]] || width=${JOBS:-1} limit=4200
  [ $# -gt 0 ] || set -- *-*.py
  ls -- "$@" >/dev/null

  out=$(mktemp -d)
  trap finish EXIT
  chmod a+x "$out"
  export out limit PYTHONPATH=$PWD:$source/test/known PYTHONDONTWRITEBYTECODE=1 WATTSHED_SRC=$source
  if [ -z "${WATTSHED:-}" ]; then
    export WATTSHED=$out/wattshed
    go build -pgo=off -o "$WATTSHED" ../../cmd/wattshed
  fi
  export -f report run_script lacks_releases
  printf '%s\n' "$@" >"$out/scripts"
  unshare --pid --kill-child --mount-proc flock --shared "$out" xargs -a "$out/scripts" -P "$width" -I '{}' bash -c 'report {}' &
  wait $!
}
