# Running what had only been written down

## The problem

The manual promised things that no one had run: Telegraf's configuration was written from its source, the systemd units and the arm64 archive were only
built, and "any S3 service" meant two. Each was now tried as a user would, from the release archive of `4790b39`, on six loopback addresses with credentials.

## What was tried

| What | How | Result |
|---|---|---|
| Telegraf 1.37.2, both outputs | 47,600 readings each through two routers, a split, a rolling restart and 15 s without a majority | All read back exactly, after the fix below |
| The same, with one meter 9 s fast | As above | All read back, 7 s after the last was sent and not 2 s. That line makes its request a 503, and Telegraf backs off |
| The units | `systemd-analyze verify`; then each `ExecStart` line by hand, unprivileged, with `node.yaml` and `cold.env` and only paths and addresses changed | Clean, and the cluster formed as the deployment page says |
| `rolling-restart.sh` | Five nodes over TLS, with a script in place of `ssh` | 10 s in all. A node took 0.06 to 2.1 s to stop |
| `prometheus.yaml`, `alerts.yaml` | Prometheus 2.42 | Six targets up, twelve rules healthy. Lines that were too old on purpose fired their alert |
| The Grafana dashboard | Its eight expressions and its variable's query, sent by a script | All answered with data |
| arm64, under `qemu-aarch64` | The saved cluster's test, and the tests of `data`, `storage` and `rpc`. The cluster above restarted on arm64, took 50,000 points, was killed, and restarted on each architecture | The same bytes every time |
| A mixed cluster | A [fault run](fault-run.md#other-reads-and-a-fleet-beside-them) with two of four stores and a router on arm64 | No promise broken |
| SeaweedFS 4.18, and MinIO with a temporary key and its session token | `wattshed bench --cold-url`: a million points, 12 s hot, 40 s cold | Clean audits, with 367,297 and 347,900 points in summaries |
| The public interface | About 100 requests to real processes, each answer read against what is promised | No difference |

## What it found

- **`telegraf.conf` could not reach a cluster with credentials**, the only kind that the deployment page sets up. It had no `tls_ca`.
- **"Telegraf tries another router when one fails" was wrong** for `influxdb_v2`. It picks one at random, and after an error waits for the next flush.
- The page of benchmarks gave the command for `tools/cutover` without the build that it needs first.

I expected arm64's fused multiply-add to change a sum or a file somewhere. No test or audit showed that.

## What stays out of CI

Telegraf is neither in Debian nor in conda-forge. These runs used the build below. The supplied file has since come to need 1.38.4 and other plugins ([why](bugs/83-telegraf-file.md)):

```sh
go install -tags custom,inputs.socket_listener,outputs.influxdb,outputs.influxdb_v2,parsers.json,serializers.influx,parsers.influx \
  github.com/influxdata/telegraf/cmd/telegraf@v1.37.2
GOARCH=arm64 go test -exec qemu-aarch64-static ./internal/sim/trial -run SavedClusters
```

Grafana is in neither, and was not run. Nor was systemd itself, so the units' sandboxing is untried. An emulator on x86 keeps x86's order of memory
accesses, so it says nothing about races on real arm64 processors.
