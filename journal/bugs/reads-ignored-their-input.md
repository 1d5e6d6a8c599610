# Calls ignored input that they did not know

**How it showed.** `/v1/band?min=207&Max=253` answered `complete`, and left out a meter at 260 V. `/query` answered 200 to `CREATE DATABASE x; DROP SERIES …`, and dropped nothing.

**Cause.** Each handler picked out what it knew, and nothing looked at the rest. The same held in more places than the two that were reported:

| Where | What was dropped |
|---|---|
| The management calls | Any unknown parameter, a second `meter`, and a whole pair with a bad escape or a semicolon |
| `retire`, `clocks/accept`, every GET and DELETE | A body such as `{"dry_run":true}`, while the action went ahead |
| JSON bodies | The first of two equal keys. Bytes that are not UTF-8 became U+FFFD, also in the id of a cut |
| Reads | `explain` with CSV, and a `timeout` beyond a day |
| `/query` | `WITH DURATION 30d`, and a second `q` in the URL, a file or a plain body |
| The Go client | The caller's `precision` in `Ask`, so that seconds were read as nanoseconds |
| `wattshed query` | The first of two `--prefix` flags |

## Options

| Option | Outcome |
|---|---|
| Warn, and answer | Rejected. The rows are still wrong, and few programs read warnings |
| Refuse whatever the handler did not read | Rejected. It is known only once the work has begun, and cannot say which call a parameter belongs to |
| Check requests against `openapi.yaml` | Rejected. It would put a YAML and schema library into every start |
| One table of parameters, which a test compares with `openapi.yaml` | Chosen. A new call takes nothing until it is listed |

InfluxDB's and Prometheus's calls still ignore unknown parameters, because stock clients send `org`, `db`, `stats` and others. `/query` matches each whole statement, so a semicolon inside a quoted name is no separator.

**A wrong guess.** `precision` was to be refused where it changes nothing. But the manual offered it for every management call, and the console and most scripts add it to all their requests.
So it is checked and accepted everywhere. Status, tokens, queries and recovery keep their RFC 3339 times, since programs parse those, and the manual now says so.

**Tests.** `TestAReadRefusesAParameterThatItWouldNotObey`, `TestNoCallIgnoresAParameterOrAPartOfItsBody` and `TestInfluxQLIsRefusedUnlessAllOfItCreatesDatabases` fail without the fixes. The second walks over every described call.
