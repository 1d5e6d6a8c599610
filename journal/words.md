# How does a point get from a leader to its first block?

## The problem

At `d5497f8` a point was coded or decoded eleven times before its first block. Its id was decoded three times and looked up twice. A flush turned words into values and those into
columns, and a seal turned the columns into values and those into integers. In a real cluster, checking, applying, flushing and sealing took about 330 ns a point. Every row had all the
cluster's fields, and a small query waited for the disk once for each run.

A throwaway prototype had shown a third of that cost. It logged numbers in place of ids, kept one word a point, and wrote those words to disk in order of arrival. It had three fields, no
queries, no checkpoints and no copies.

## The design

Records come from the router. The leader logs **sheets**. A replica packs them into **words**, a flush squeezes the words into runs, and a seal hands their lanes to the block's writer.
A usual value is an integer all the way.

| Question | Options | Chosen |
|---|---|---|
| What names a meter in the log? | Its id; its number; both | Both. See below |
| What holds the values in the log? | Words in a layout that the leader keeps; columns with their own ranges | Columns. By our count they cost about 70 more instructions a point and 3 B less, which is a tie, and they need no state at the leader. Not built both ways |
| In what order is a flush? | Of arrival, as it lies; of id | Of id. By arrival, 100 neighbouring ids are 800 reads and not 8, and every export is a transposition. The reordering itself is 4 to 8 ns. Not built |
| How are its pages coded? | Not at all; by field, with patches; as differences of whole words | Differences, 3.7 B a point against 8.4 and 3.2. A byte costs 3.5 to 6 ns in writing, two copies and reading, so plain words would have cost more than the squeezing saves |
| When is a layout learnt? | For each flush; when it stops suiting | The second, for each set of fields. Rows of one layout go to the seal as integers, and mixed ones as values |
| Who recognises a resent request? | Each replica, by a segment's digest; the leader, before the log | The leader, by the digest of a request's records. A new leader knows none, but the retries that follow a failover are still in memory |
| How do old files open? | Rewritten at the start; converted as they are read | As they are read. No file changes, so a crash cannot come in the middle, and replicas cannot part. They are gone after a late window |

## Ids, numbers or both

With numbers alone, every table must be the same, thinning must go through the log, and a hole in a log or a damaged dictionary loses points that could be salvaged before.
We built the most favourable version of it, which leaves out the ids of numbered meters and checks nothing ("sheet: try a log without the ids of numbered meters").

These are ns a point from `perf`, over 30 s of `wattshed bench --batch 5000 --meters 2400000 --interval 1500ms --late-window 90s --max-delay 60s` on 3 CPUs. Each is one run.

| Ids | Log | Encoding | Calls and frames | Log files | Those three | All |
|---|---|--:|--:|--:|--:|--:|
| Regional | Both, 9.1 B | 30 | 66 | 37 | 133 | 571 |
| | Numbers | 24 | 67 | 35 | 126 | 563 |
| Scattered | Both, 17.5 B | 30 | 76 | 41 | 148 | 588 |
| | Numbers | 25 | 66 | 31 | 122 | 567 |

Applying was also 5 to 6 ns less, since that follower checks no number. So the ids cost 2 to 5%, and we kept them. A number is then only a hint. It counts under the random identity of the table that gave it,
and a replica uses it once it has itself seen the id that goes with it. Nothing can become impossible to name, so there is no new kind of known loss. After a change of leader, a follower reads ids for one interval,
as it always used to. The simulator catches both planted bugs in the first seed: taking the leader's numbers for one's own, and keeping those of a former leader.

## Measured

```
go test ./internal/storage/hot/window -run xx -bench Window -benchtime 1x -meters 500000
```

The figures follow.

## What binds

No stage is near its floor, which we put at 15 ns for the leader, 10 for each Apply, 10 for the flush and 25 for the seal. The profile is flat: about 40 passes of 1 to 6 ns.

- **Instructions.** With everything in the cache (`BenchmarkStages` in `role/store`), reading records takes 5.5 ns, placing them 3, the digest 1.8, numbering 4 to 5, the sheet 20 and decoding it 3.
  A loop of 18 instructions takes 1.7 ns on a core that shares its other thread, and the compiler uses no vectors.
- **Memory.** An Apply touches about 70 B a point, in the meter's state and cell. That is 9 of its 35 ns. The 1.5% of late points miss the cache about nine times each.
- **Repeats of flushed points** still cost 2.5 µs each on both replicas that apply. Looking them up before the log would halve that, but credit is measured in Apply and would no longer see it. It is not built.

## What did not work, and wrong guesses

- That the first version would be near the floor. By counting instructions we expected 12 ns for Apply and 18 for the sheet, and got 40 and 47. Each plain pass over a column costs about 1 ns here.
- **Packing hexadecimal digits eight at a time** was no faster than a table, at 0.8 ns a byte. Sixteen at a time, checked after they have been packed, takes about 0.15.
- **Moving out a whole cell** when it overflows. A cell's room follows the last period, so it mostly lacks one row, and moving all of them doubled it. Long decimals took 263 B a meter, and take 231 with only three rows moved.
- **A table of 4 B for each of the leader's numbers.** Replicas nearly always number alike, so a bit now says that.
- **Loading the table without comparing ids.** It took 91 to 194 ns a meter against 112 to 198, on a busy machine. Fresh pages and misses are most of it. Not kept.
- After a restart, a third of the time went into look-ups, as it probably had before. A loaded meter was taken to report every 19 s, so a flaky one's next gaps went unnoticed.
