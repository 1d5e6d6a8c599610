# Keeping what a correction replaces

**The problem.** A replace destroyed the old value and named no reason, so nobody could explain a bill that had changed. An old value has to be stored in the commit that replaces it. It must then
pass through merges, going cold, rewrites, mirrors, salvage, backups and restores, expire with its time, and be gone before a delete is `done`. [The format](../docs/formats/history.md) has the rules.

## Options

Only the last was built, so the others' costs are reasoned and not measured.

| Option | Why not, or why |
|---|---|
| In the catalog, or in the view | Both are copied whole into checkpoints and manifests, and a replace of a fleet's month changes billions of values |
| Files of their own in the bucket, like the labels | A hot replace would need the bucket, and a second commit. Sweeps, loans, late uploads, backups and the proof of a purge would each have to learn a new kind of object |
| Points of shadow meters | Everything would carry them. But every sum, total, listing and feed would have to leave them out, and one that forgot would give a wrong answer |
| Keep every version of a row in the annexes | Each scan of an annex would pay, and a summary has no place for versions |
| **At the end of the file that has the new row** | One commit has both. Whatever copies, checks, borrows or deletes the file does the same to its history. Only the four writers of files and the two kinds of salvage had to change |

A file has a row for each of its changes. So the bounds in the catalog, and with them expiry and the proof of a purge, hold for the history with no rule of their own.

Each change carries its edit's token and reason, once for each page, because the record of edits keeps only 2,048 replaces.

A cold replace compares its piece a second time to write the changes. They follow the summaries in the file, so keeping them from the first pass would take memory in proportion to the piece.

## Salvage

Salvage stores rows through the same comparison as a replace, so it could have made its changes afresh. Those would be wrong. A merged annex has only a point's last row, and the rebuilt group may lack the first:
two corrections of a late point would have become one that "added" it. So salvaged rows make no changes, and the copy's own follow them. An annex cannot be empty, so each goes beside a new row that changes no value.

A replace that comes while its point is lost finds no old value, and the one that salvage brings later is dropped. At first its `old` was just empty, which reads as "there was none".

| Option | Verdict |
|---|---|
| Mark the rows as they are read | Not built. The loss is closed by then |
| Have salvage fill `old` in | Not built. It offers a point's values in no order of rank, and a loss that is accepted brings none |
| Make the replace wait | [Tried before](edits.md#salvage-of-corrections-five-tries). A replace is one cure for a loss |
| **The replace marks its change if a read of the point would then say `lost` or `unverified`** | Chosen. It costs no byte. A point that was truly new in such a span is marked too |

## What I got wrong

I took an annex's bytes for opaque. But a block's footer has the state of the file's hash, and proves by it that it ends the file of that name. The first simulated seed found every annex with a history damaged
as soon as it was read from a disk. The history now has that anchor, and a checksum of the block's footer.

## Measured

`BenchmarkAYearOfHistory`: real processes and HTTP, all on two cores of a busy machine, with the cold store on the same host. The meter reports each quarter of an hour, and all but its last week is cold. Each figure is the mean of ten answers.

| Corrections in the year | Rows through `encoding/json` (one run) | Rows appended by hand (three runs) |
|---|--:|--:|
| 387 | 21 ms | 11, 11, 14 ms |
| All 35,040 | 515 ms | 155, 162, 164 ms |

The machine's load differed between the two columns. On four cores of their own, three later runs took 7.3 to 9.4 ms and 93 to 117 ms. What the history adds to the time and the bytes of a large replace was not measured.

A live point passes no new code, a late one passes one more comparison, and a file with no change has the same bytes as before. `tools/querycost.sh` compared `ec9f9980`, which added the history, with its parent:
300,000 meters, four cores for the servers, an idle machine, and three runs each in turn. The figures are the servers' milliseconds a second. No reading was corrected in those runs.

| | Before | With history |
|---|--:|--:|
| Writes alone | 714, 734, 724 | 674, 692, 753 |
| Beside 1,500 small queries a second | 2,369, 2,200, 2,236 | 2,228, 2,038, 2,508 |

The host took processor time from the last run, and from no other.

About 200 editing seeds read the history beside faults, and none failed. Eighty of those, all ruinous, came after the last change to the stores.
