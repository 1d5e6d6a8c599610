#!/usr/bin/env bash
# Reads the server that the PG variables name, with psql.
set -euo pipefail
ask() { psql --no-psqlrc --no-align --tuples-only --quiet --field-separator ' ' --set ON_ERROR_STOP=1 "$@"; }

for listing in '\l+' '\dn+' '\d+' '\d+ energy' '\dx' '\df' '\du' '\dp' '\des+' '\copy (TABLE readings) TO STDOUT CSV'; do
  ask --command "$listing" >/dev/null
done
table=$(ask --command '\d' | awk '$2 == "readings" { print $2 }')
column=$(ask --command '\d readings' | awk '$1 == "load" { print $1 }')
row=$(ask --set "since=$SINCE" <<<"SELECT feeder, sum(load), extract(epoch FROM min(time))::int8 FROM readings
  WHERE meter = 'a' AND time >= to_timestamp(:since) GROUP BY 1")
echo "$table $column $row"
