# Finding the fleet's latest readings without reading the week

## The problem

`latest`, `silent` and `meters` walked every chunk of every hot block, since a silent meter appears only in old ones. That was 95% of the hot bytes, and would take 6 minutes
for 40 million meters. A group has about 50 blocks whatever the retention, and nearly every meter is in all of them.

## The options

| Option | Why not, or why |
|---|---|
| The open window's table of meters, and a file of those that have left it | That is one more replicated state, which late points, restores and rebuilt groups must all keep right |
| Each new block carries the last rows of all the meters that it lacks | A block's bytes would depend on other blocks, and one that comes back from the bucket would make them wrong |
| A hash of the ids in each range | One meter that misses five minutes makes its range unequal, and the chunks must then be read after all |
| Each block's last rows alone | A fresh block has only 20 rows a meter, so that saves little where a third of the blocks are |
| **A roster of ids in each block, and last rows where chunks are long** | A file still depends only on its rows. Whatever set of files a replica reads, the answer is exact |

Only the last was built. A file is compared with the nearest later one, since a meter that both have cannot have its newest row in the older. Runs of ids end where an id's hash says, so
equal stretches of two rosters are equal bytes. A meter that the later file lacks is looked up only if no other file has given a later row.
The last rows are for moves: every meter of a range that has left a group is silent there, and its chunks in a block of 8 hours take 3 kB.

## Measured

`go test ./internal/storage/block -run '^$' -bench FleetsNewest`, three runs on a busy machine, in ns a meter. The blocks are of 5 minutes, which flatters the old code, and each lacks one meter in 200.

| Blocks | `d5497f8` | With rosters |
|---|--:|--:|
| 1 | 182, 163, 175 | 116, 138, 118 |
| 6 | 441, 409, 459 | 240, 287, 338 |
| 60 | 4,083, 3,651, 4,014 | 863, 600, 821 |

The first version compared unequal runs id by id, and took 1,200 to 1,290 for 60 blocks. I had reckoned on a quarter of the ids lying in unequal runs. It is about half, since a long run is likelier to
differ. Passing the bytes that two runs share gave the rest.

So a block still costs about 10 ns and 4 bytes a meter. For 2.7 million meters a store, that extrapolates to 2 s and 0.6 GB, where it was 190 GB. Random ids take about 20 bytes, which makes 3 GB.

`tools/depth`, with 8,000 meters of which a tenth move each day, answered all three questions through HTTP in 11 to 29 ms with one day hot, and in 11 to 15 ms with seven. Every value was checked.

## What it costs

| Bytes a point | Before | Now |
|---|--:|--:|
| A fresh block, regional ids | 3.20 | 3.40 |
| A fresh block, random ids | 4.09 | **5.06** |
| An hour, regional ids | 1.71 | 1.79 |
| An hour, random ids | 1.78 | 1.87 |

In blocks of 8 hours, which are nearly all of a week, that is an eighth as much: 0.6%. The merge that makes them decodes each meter's last chunk, for 1 to 2 ns a point.

## Limits

- If `to` lies inside a block, that one block is read whole.
- The writer chooses its guides by a file's first 64 KiB. A file with few rows for each id, or with very long ids, gets none and is walked as before. So are the blocks of earlier releases, until they go cold.
- A `from` that reaches into cold time scans that time.

A block is in order of meter, and a page holds about all of one meter's 8 hours. So any short range of all meters reads all of it, and so does a `to` inside it. Last rows for each hour would not help, since such a `to` needs
the chunk that it cuts. Pages of ten meters by one hour would read an eighth of the bytes in reads of 4 KiB, which a disk serves no sooner, and one meter's week would read ten times as much. I left the order as it is.
