# How do blocks hold 64 fields, when most meters have three?

## The problem

Every chunk had a column for each of the cluster's fields, and a file could be read or merged only at its own width. Fields can now be added to a running cluster.
By the format, 61 empty columns would double a fresh chunk, and the cells of totals would pass the writer's limit, so that a fleet's sum would have to scan.

## The choices

| Question | Options | Chosen |
|---|---|---|
| Where does a chunk name its fields? | In the chunk, or in its record | In the record, as a difference from the record before. Neighbours mostly have the same fields, so it costs a byte a page. The flags had a free bit, and a chunk of one row has no free pattern |
| How does a reader see an absent field? | As a column of no length, or a full one that is missing | Full, and shared by all. No reader had to change, and none can forget the case. `Selector.Fields` says how many there are |
| What do the seal and merges use? | The same padded series, or only the meter's own columns | Its own, as integers (`block.Columns`) |
| How does an annex keep 64 bits of prior fields? | As a value's raw bits, or in two columns | Two, if it has over 32 fields. Some patterns of 64 bits would be read as decimals, or as missing |
| How does salvage learn a file's width, with no footer? | From the settings, or from the chunk | From the chunk's length. The settings no longer say what the width was |

Only the chosen options were built.

## Measured

`go test ./internal/storage/block -run '^$' -bench Life/exact`, three runs on a busy machine, in ns a point. The meters have three fields.

| | A cluster of 3 | Of 64 |
|---|--:|--:|
| Bytes a point: fresh; merged | 3.395; 1.787 | 3.396; 1.787 |
| Seal | 17, 21, 18 | 18, 22, 18 |
| First merge | 30, 39, 32 | 31, 33, 35 |
| A fresh block as padded series | 9, 14, 8 | **17, 14, 14** |

Padding is the one cost that is left, about 100 ns a chunk in those runs. A page for a router then coded all 61 empty columns, so a run now names its fields too.

## What went wrong

A merged annex is made again by a replica that cannot fetch it, and used to come out with the same bytes and so the same name. Across an upgrade it does not. If no replica had saved the old file,
the catalog would have named an annex that no one could make, and its merges, its copy in the bucket and backups would have waited for ever. The leader now enters its own file in that case.

## Totals of many fields

A writer held every cell of its totals open, at about 110 bytes a field, and gave them up above half a million. A full-size block of 8 hours has 25,000 cells, so it lost them above 20 fields, and sums then scanned the week.
Joining the inputs' totals one partition at a time would have mended only merges. Instead any writer now keeps the partitions that it is not working on as the pages that it will write, and opens one again when it is needed.
