#!/usr/bin/env bash
# Prints what each kind of node in a running cluster costs: the median, and after a slash the highest.
#
#   survey.sh URL SECONDS
set -euo pipefail

if [ $# -ne 2 ]; then
  echo "usage: $0 URL SECONDS" >&2
  exit 2
fi
nodes=$(wattshed status --url "$1" --json |
  jq -r '.nodes[] | select(.state != "down") | "\(.http) \(if .control_leader then "control-leader" else .roles | join("+") end)"')

# scrape prints a JSON object for each node that answers.
scrape() {
  # shellcheck disable=SC2016 # the inner shell expands its own arguments
  xargs -P 16 -L 1 sh -c 'curl -s -m 5 "$0/metrics" | awk -v node="$0" -v kind="$1" -v at="$(date +%s.%N)" "
    /^(process_|wattshed_peer_)/ { values = values \",\\\"\" \$1 \"\\\":\" \$2 }
    END { if (values) print \"{\\\"node\\\":\\\"\" node \"\\\",\\\"kind\\\":\\\"\" kind \"\\\",\\\"at\\\":\" at values \"}\" }"' <<<"$nodes"
}

{ scrape && sleep "$2" && scrape; } | jq -rs '
  def rate(metric): (.[1][metric] - .[0][metric]) / (.[1].at - .[0].at);
  def spread(figure): map(figure * 10 | round / 10) | sort | "\(.[length / 2 | floor])/\(.[-1])";
  ["kind", "nodes", "% of a core", "messages/s", "kB/s", "connections", "resident MB"],
  (group_by(.node) | map(select(length == 2)) | group_by(.[0].kind)[] | [
    .[0][0].kind, length,
    spread(100 * rate("process_cpu_seconds_total")),
    spread(rate("wattshed_peer_sent_messages_total") + rate("wattshed_peer_received_messages_total") | round),
    spread((rate("wattshed_peer_sent_bytes_total") + rate("wattshed_peer_received_bytes_total")) / 1e3),
    spread(.[1].wattshed_peer_connections),
    spread(.[1].process_resident_memory_bytes / 1e6 | round)
  ]) | join(" | ")'
