# SQL on PostgreSQL: where Go runs, and how aggregates reach the stores

Utilities could not join readings with their own tables. Prototypes had shown that a foreign-data wrapper on real PostgreSQL beats DuckDB and SQLite behind a home-made front. They left two questions, and a list of queries that would read the whole fleet.

Times are medians from `BenchmarkShapes`: one day of 2,000 meters, or 11.5 million points, with three stores, PostgreSQL and the client on three cores. Other work ran on the machine's other cores, and the same query varied by up to a third between runs.

## Go runs in a child process

The prototype linked Go into each backend. That was not built again, for two reasons that no care in the code removes.

- Go cannot recover from running out of memory. A query that uses up a backend's limit would end that process, and PostgreSQL then restarts every session.
- Go's threads unblock `SIGURG`, by which PostgreSQL wakes a backend. The prototype lost no wake-up in 329,000, but nothing rules one out.

So the extension is plain C, and starts `wattshed-reader` at a session's first scan. That takes about 6 ms. Each scan passes the reader a socket of its own, so there is no protocol for ids, flow control or cancelling. A test kills the reader in mid-answer, and checks that the backend has one thread.

The fear was the cost of a socket on small queries. Run alternately against one cluster, three times each, it does not show:

| | Prototype, in the backend | Child process | Goal |
|---|--:|--:|--:|
| One meter's day | 9.1, 9.6, 9.3 ms | 9.1, 8.7, 9.0 | 9 |
| A feeder's day by quarter-hour | 15.6, 15.4, 15.4 ms | 15.9, 15.6, 14.9 | 13 |
| The fleet's sum | 28.4, 26.5, 21.6 ms | 26.5, 29.3, 25.3 | 24 |
| A percentile | 9.1, 9.4, 9.3 s | 3.3, 3.4, 3.4 | 4 |

The goals were the prototype's times on another day. Later runs gave 7.6 to 9.8, 12.1 to 12.9 and 27 to 29 ms. The second and third are the stores' time: `curl` took 10 to 15 ms and 9 to 30 ms for the same answers. A query that finds nothing takes 1.2 ms in all. The percentile gains from the columnar answer, and had a `work_mem` of 256 MB on both sides.

## Aggregates are rewritten when the table is sized

| Option | Why not |
|---|---|
| An upper path with partial aggregates, as in the prototype | PostgreSQL offers it only for a lone table. A join with customers, `FILTER`, or one `count(DISTINCT meter)` beside an `avg`, would need single points, and so fail over cold time |
| A hook that rewrites the query before planning | The library is not loaded at a session's first query, and views have not been flattened yet |
| Grafting a partial scan under the chosen joins | The joins would be chosen for billions of rows, and partial aggregates cannot mix with others |
| **Pointing the aggregates at placeholders that the scan fills** | Chosen |

Only the last was built. It changes the planner's state in a way that PostgreSQL does not promise to keep, so the build takes only version 15. The generated queries also passed on a 15.18 with assertions and with its checks of copied plans.

## What each change gained

Each row is one change, timed on a query that no other row affects.

| Change | Query | Before | After |
|---|---|--:|--:|
| Read the other table's ids first, and send them as a list | All customers by tariff | 2,085 ms | 94 to 119 |
| | A street's 50 customers | 54 | 7 to 9 |
| Thin that list by the tables that it joins | A town's 4,000 of 400,000 customers | 1,550 | 122 |
| Fetch windows of time from one end | The newest hundred | 3,059 | 48 to 76 |
| Ask for last rows | `max(time)` by meter | 1,117 | 7 |
| | `DISTINCT ON (meter)` | 15,000 | 23 |
| Find the meters first, by their extremes | `voltage < 207` | 747 | 99 |
| Merge sums of products | `sum(load * 15 / 3600)` by feeder | 1,987 | 151 to 207 |
| Ask whether any point lies a year ahead, and end the calendar | A meter's days, with no end | 19 to 22 | 4 |
| `label` on `GET /v1/labels` | A feeder's meters, of 400,000 | 3,242 | 114 |

The rows with 400,000 meters were timed by hand, twice each.

## What went wrong

- **A lookup for each customer** was the only narrowing at first. The planner takes the fleet to be large, so it chose 2,000 requests in turn. Guessing the fleet's size would have moved the cliff. The list costs what the other table holds, whatever the fleet.
- **Windows of a fixed 1 MiB** took 54 s where a filter kept too few rows to fill the `LIMIT`, since each window decodes every meter's block again. Their room now doubles. That query still takes 9 to 12 s, where a plain scan of the newest hundred took 3.
- **`/v1/band`** found the dips in 224 ms, since it sums every field. An aggregate of the one field is quicker.
- **`sum(load * 'infinity')`** gave infinity where points of both signs give NaN. An independent check found it. An infinite constant is now not merged, and an infinite column is an error.
- **Last rows** dropped the meters that a token limited by label had lost during the range, since `/v1/latest` goes by the range's end. The same check found that. Such a token now reads points.
- The comparison test first blamed the wrapper for the order of a `ROLLUP`. PostgreSQL 15 drops a sort key that a filter has made constant, over plain tables too.
- The fault test once missed a point that had not been sent yet. In its first 2 s it asked for the first bucket before that was whole. It now waits.
- A `go.work` kept the two modules' requirements in step, but made `go mod download` fetch the whole graph.

Six bugs were planted by hand, in outer joins, rounding, offsets, duplicates, cut buckets and the sieve. The default 500 queries caught each.

## Left

- `SELECT DISTINCT feeder FROM labels` lists every meter as JSON, at about 100,000 a second.
- A `LIMIT 10` costs a store's whole first page: 7 ms for readings, 220 for energy, and 480 for `latest` with 400,000 meters.
- A long list of meters is asked for in turn, 20,000 at a time. Listing all of 400,000 took 1.8 s, where a scan by meter took 1.
- Weeks that begin on Sunday, as `date_trunc('week', time + interval '1 day')`, need single points.
