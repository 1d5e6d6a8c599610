# Benchmarks: TLS, the cold store and the management calls

All figures are from one 32-core AMD EPYC machine over loopback, while other work held its load average at 50 to 70. Compare within a table, and expect
a quiet machine to be faster.

## What credentials cost

```sh
wattshed bench --meters 3000000 --duration 45s --heat-for 0s --queries 0 --audit-share 0.01 [--secure]
```

Three pairs of runs at 200,000 points a second, on three stores and a router. `--secure` adds HTTPS, a token on each request and mutual TLS between nodes.
With no queries and a partial audit, these runs measure the write path and are not passing runs of the benchmark.

| Pair | Points a CPU-second, plain | With `--secure` | Cost |
|---|---|---|---|
| 1 | 304,649 | 293,748 | 3.6% |
| 2 | 319,979 | 291,378 | 8.9% |
| 3 | 282,800 | 268,664 | 5.0% |

## The cold store

```sh
go test ./internal/seam/bucket -run '^$' -bench 'Bucket/(cold|minio)' -cpu 4
```

One request at a time, signed, on the same disk, in one run. MinIO is release 2025-01-20 and must be on the path.

| Request | `cold-store` | MinIO |
|---|---|---|
| Upload 16 KiB | 3.7 ms | 9.8 ms |
| Read 16 KiB | 0.28 ms | 1.4 ms |
| Upload 64 MiB | 181 MB/s | 216 MB/s |
| Read 64 MiB | 1,236 MB/s | 871 MB/s |

## Management calls with 2,000 partitions

The cluster is `wattshed up --partitions 2000 --sample-meters FILE`. Each call is the median of five by `curl`.

| Call | Time | Size |
|---|---|---|
| `GET /v1/partitions` | 8.3 ms | 303 kB |
| `GET /v1/schemes` | 0.9 ms | 9 kB |
| `GET /v1/status` | 1.4 ms | 0.5 kB |
| `GET /metrics` | 2.5 ms | 20 kB |
| One redraw of the console's map, in headless Chromium | 79 ms | |
