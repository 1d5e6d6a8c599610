# Energy that is the same hot, cold and across a cutover

## The problem

Energy lies between readings. Two neighbouring readings may be in different buckets, tiers or groups, and cold time has no readings at all. Sums of summaries gave a register's hourly energy 25% low.

## Where the readings are joined

| Option | Verdict |
|---|---|
| Send the readings to the router | An hour of the fleet is 9.6 billion |
| Stores ask each other for a meter's neighbouring readings | A page would wait for another group, and fail with it |
| **Each store counts what lies within its own runs, and the router joins their ends** | Chosen. Only meters that another group has had send any ends |

One `Integrator` takes points, the flows of summaries and the ends of runs, so the rule is written once. Stores send cells by feeder and step, which the router adds up as they arrive.
Amounts are integers for short decimals, so the order of addition changes nothing. Other figures are rounded to 14 digits.

The [folded timeline](old-schemes.md) puts a meter that moved in two groups for a month, which makes every bucket a run. So the router asks control for the old partitions, and tells each group only which were **its own**.
A missing volume then costs time, and cannot change an answer. Guessing from gaps, with a retry when runs overlap, cannot work once rows have been sent.

Buckets that went cold with no kind are read as made-up readings by the same rule, and their rows are marked `estimated`.

## Not built: flows by hour

A year's energy decodes every bucket, while aggregates read [each tile's hours](summaries.md). An hour's flow would be right only if it hid no gap longer than `hold`, no stay in another group, no change of label and no erasure.
That is four more ways to be wrong in silence, so the year is slower than its goal.

## Checks

`tools/crosscheck` works out 23 answers in DuckDB's SQL. On 160,202 points made from three public data sets, none of 148,770 rows differed, hot or cold.
Nor did any after an import into cold time, a correction of 14,191 rows and three deletes, with and without `--keep-raw`.

## Wrong guesses

- Shares of a register's rise were rounded to 10⁻⁹, and four of them added up to 3.999999996. The remainder is now kept.
- Pages of 1 MiB each carried nearly every feeder's cells. Pages that grow until they hold them all took a million meters from 160 pages to 10, and the router from 1.55 to 0.34 s of processor.
- A count of silent meters first named each meter that two groups had had. A labelled meter is now left to the group that has it last.
