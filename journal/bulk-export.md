# Each row in exactly one file

## The problem

A router spells a row of CSV in about 480 ns, so a day of the fleet's quarter-hours is half an hour of one core, and 650 GB through one connection. The stores must write it themselves. Any of them may die,
or wake from a pause and finish a request long after another has done the same work.

| Option | Why not, or why |
|---|---|
| Each group writes its own rows | A step that a threshold cuts would be two rows |
| Unique names for each attempt, and delete the losers at the end | A late request can land after the end |
| Fixed names that are overwritten | Attempts must then cut files at the same rows, which late points and going cold prevent. And `_SUCCESS` could count another version's rows |
| **Fixed names that are never replaced, and each file says where the next begins** | Whoever loses a race reads the winner's footer and goes on from there. Resuming is the same act |

Only the last was built. A part is read by the ordinary Reader, on the store that leads most of it, so cutovers and tiers need nothing new. For that a store's certificate may now ask for pages,
which gives it nothing that it lacked. The plan is deleted after `_SUCCESS`, and whoever has read a plan checks that there is no `_SUCCESS`, so a second plan can never take effect.

## The cost

Parquet takes 1.3 µs for a row of three summaries, which is as much as summing its 60 hot points. Half is zstd, and a quarter is the library's boxed values.

| `BenchmarkQuarterHours` | ns a row | Bytes |
|---|--:|--:|
| **Plain** | 1,343, 1,307 | 29 |
| Dictionaries for counts | 1,406, 1,452 | 30 |
| And for extremes and times | 1,199, 1,276 | 24 |

I expected more of dictionaries. They gain under a tenth, and long decimals would make them large, so the columns stay plain.

Giving each value its level as it is set, and not in a second pass, took 1,669, 1,333 and 1,461 ns to 1,567, 1,279 and 1,388. Boxing is still 30%, and only writing into the library's private fields would remove it.
Snappy in place of zstd took about 1,000 ns, for 42 bytes a row in place of 30, and was not kept.
