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

## A feeder's year

A year of 2,000 meters by day took 17 to 21 s on 15 stores, of which their processor time explained 4. There were two causes.

**Most stores were idle.** A trace of pages showed stores that waited up to 0.9 s for their next request. The router bounds the bytes that an answer has asked for, and raises that bound only by the bytes that arrive.
Each page asked for 70 kB and brought 4, so the bound stayed too low for 15 requests. A report now asks for four times its last page.
By itself, that took 15 simulated groups with 20 small pages each from 8.4 to 2.9 s, where the floor is 2.4. The scheduler and the cold store were the first suspects, and both were innocent.

**Every bucket was decoded.** Flows by hour had been left out, because an hour's flow is wrong if it hides a gap longer than `hold`, a stay in another group, a change of label or an erasure.

| Option | Verdict |
|---|---|
| Decide for each file beforehand, as aggregates do for labels | Not built. One meter that changes feeder at 12:30 would cost all the others that month's hours, and nearly every month has a move |
| **Check each hour as it is used, and read one that is cut again by bucket** | Chosen. No plan has to be right for the answer to be right |

The writer ends an hour's row at a gap of over 15 minutes, and a shorter `hold` reads buckets. Erasures already divided a scan's steps.
Reading an hour again waits 20 ms for the bucket, so a fleet that was all relabelled at 12:35 would be ten times slower than before. A page that meets too many such hours starts again by bucket, and so do its group's later pages.
Taking out any one of the four checks (group, label, `hold`, gap) fails 7 to 16 of the 16 seeds of `TestEnergyFromTheHoursIsThatOfTheReadings`.

By itself, on 3 busy cores with 400 meters, this took the year from 8.7 and 9.1 s to 1.7 and 1.8, and the stores' processor time from 9.1 to 2.0 s. The cold files grew by 1.7%, with a kind for one field of three.
With kinds for all three the hours were up to 5.5 times as large, which would have lost aggregates their hours too, so a tile with flows may give them twice the usual share.

Hours still do not help a meter that reports every 5 minutes or less often, or a meter's day that has a long decimal or a -0 in any field. The second showed when a test file printed `-0.000`.

## Every feeder's last hour

The goal of 15 s leaves 5.6 µs for each meter's 300 readings. These are the store's processor seconds for 400,000 meters on a busy machine, six runs each, in turn.

| Change | Seconds | Verdict |
|---|--:|---|
| None | 3.2 to 3.7 | |
| One loop across rows, with separate passes over times and values | 2.9 to 3.1 | Kept |
| That, and reading a feeder's 12 cells at once so that their cache misses overlap | 3.0 to 3.5 | Dropped. It was six lines in `ledger.At`, and was not committed |

The scan of the blocks is now 60% of the time, when the hour lies in ten of them. Adding up is 20%, and the misses on 15 MB of cells are 10%.

### Integers in place of Values

Beside a store's share of the writes, the hour extrapolated to 52 s against a goal of 40. Blocks hold integers, and the scan made a Value of each only for the Integrator to take it apart.
Other work made runs in turn differ by a third, so each build got a cluster of its own, and all were asked at once with their stores on one core. These are the stores' processor seconds. The answers were the same bytes.

| Load by feeder | `95b5cd30` | Integers, one pass for each row (`d1a61b75`) | That, and a feeder's cells read at once (`d1b4f98c`) |
|---|--:|--:|--:|
| An hour of 200,000 meters in blocks of 5 minutes | 1.46, 2.21, 1.51, 1.45 | 1.32, 2.03, 1.41, 1.29 | 1.40, 2.02, 1.43, 1.31 |
| A day of 12,000 meters in merged blocks | 0.98, 0.72, 0.77, 0.88 | 0.84, 0.59, 0.65, 0.76 | |

So integers gain 7 to 11% and 14 to 18%, and aggregates by label gain 4 to 15%. I had expected a fifth, but with 20 readings to a chunk the time goes to finding and merging the chunks.
**They cost about a tenth in the open window,** whose Values must be converted. That is its share of a profile. Three pairs of `tools/peers -sealed=false` gave 1.49, 1.86 and 1.29 s before, and 2.03, 2.14 and 1.29 after.
An hour that ends now is a third open, and so gains nothing. Longer ranges gain, and those are the slow ones, so it was kept.

Reading the cells at once halved their share of the profile, from 11%, and again saved no time. It was removed.
What would change the order of the cost is not built: keeping each sealed block's cells for a version of the labels, so that a repeated question scans only the new blocks.

## The last figures

`tools/depth/feeders.sh` was written for a quiet machine of 32 cores, which did not come free in time. It has only been tried with 100,000 meters. These runs are of one store with no replicas, on three cores of an
overloaded machine, with files in memory and `-pgo=off`. The writes are those of 4 million meters, where one of 15 stores leads 2.67 million and follows twice as many.

```sh
depth forge --dir h --kinds --stores 1 --groups 1 --partitions 20 --meters 400000 --cold-days 0 --hot-days 0.0556
depth forge --dir y --kinds --stores 1 --groups 1 --partitions 20 --meters 800 --hot-days 1.05 --segments 16
beside=(--first-cpu 0 --last-cpu 2 --beside-writes --warmup 18s --for 35s --writes '--meters 4000000 --batch 5000 --audit-share 0.00001')
depth feeders --dir h --only 'every|silent' "${beside[@]}"
depth feeders --dir y --only one --listed 133 "${beside[@]}"
```

| Seconds | `bcc16049`, idle | Beside writes | `d69881ad`, idle | Beside writes |
|---|--:|--:|--:|--:|
| Every feeder's hour | 3.2 | 7.9 | 3.0, 2.9, 3.4 | 23.4 |
| Silent meters | 0.43 | 1.1 | 0.38, 0.43, 0.43 | 3.5 |
| A feeder's year | 1.4, 1.1 | 1.7, 1.7 | 1.2, 1.1, 1.1 | 3.1, 3.1, 3.0 |

**Beside writes the later runs took two to three times as long, and I do not know why.** The store was busy for 60% of the hour's question in the first, and 31% in the second, so it waited and did not work more.
The runs were 90 minutes apart, and their blocks differ. A busier host and a change in the queries' share of the core are both possible.
Two pairs in turn, with 200,000 meters, did not settle it. Beside writes `bcc16049` took 3.0 and 5.2 s, and `d69881ad` **4.9 and 8.8**. Idle they took 2.8 and 3.6, against 2.7 and 3.3.
Neither later run gave the writes' verdict, perhaps because I stopped each after 50 s. So a regression beside writes is not ruled out, and needs a quiet machine.
The later writes ended before the hour had been asked through the command and the Go client, so those have no figure beside writes.

Three alternating runs on a quiet machine then showed no regression. Beside writes, with 400,000 meters and 14 s of warming up, the hour took 3.7, 5.6 and 5.6 s at `bcc16049`, and 3.2, 5.3 and 3.3 at `2a735dc3`.
Silent meters took 0.61, 0.81 and 0.68 s, against 0.46, 1.43 and 0.47. The writes passed their gate in all six. A feeder's year was not repeated.

Three things flatter these figures. The hour is all sealed, whereas the open window took about 5 µs a meter for 40 readings. The feeder's meters share tiles, two to each, which in a full fleet they would not.
And silence was sought in 80 minutes, though a week of 16,000 meters took only 1.25 µs each, against 1.0 here.

`tools/peers -meters 600000 -interval 270ms`, once on two cores, gave 2.02 s for the load by feeder and 2.24 for the sums, against ClickHouse's 4.21 for the sums.

## Checks

`tools/crosscheck` works out 23 answers in DuckDB's SQL. On 160,202 points made from three public data sets, none of 148,770 rows differed, hot or cold.
Nor did any after an import into cold time, a correction of 14,191 rows and three deletes, with and without `--keep-raw`.
Flows by hour were checked on 270,726 made-up readings, one a minute: none of 175,377 rows differed, hot or cold, and none did after two deletes.

The last runs made twelve random fleets from the three data sets, with gaps, resets, false zeros, exports and jitter: hot, cold, across the tiers, and with `--keep-raw`. Of 1,520,461 rows from 1,962,913 points, none differed.

Two fleets before those did differ, and the SQL was wrong. It took a row that repeats a meter's feeder for a change, and so left a long rise unplaced although one row contained it. Both agree since that was mended.

## Wrong guesses

- Rises were taken for exact because they are small. But each reading became an amount before the subtraction, and amounts are floats above 4.6 billion. A register at 8,000,000,000.1 Wh that rose by 0.6 gave 0.5999994.
  A test of the quick loops against the plain rule found it at its sixth seed. Readings are now subtracted first.
- `wattshed query total --from 1h --step 15m` began with a load of 0.09 where 4 was drawn, because the range cut that step. The HTTP answer warned of it, and the command dropped the warning.
- Shares of a register's rise were rounded to 10⁻⁹, and four of them added up to 3.999999996. The remainder is now kept.
- Pages of 1 MiB each carried nearly every feeder's cells. Pages that grow until they hold them all took a million meters from 160 pages to 10, and the router from 1.55 to 0.34 s of processor.
- A count of silent meters first named each meter that two groups had had. A labelled meter is now left to the group that has it last.
