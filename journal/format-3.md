# One step to format 3

**Problem.** Format 2 was reached by a rolling restart, so 49 places in 34 files asked whether the cluster had reached it, and every
writer that changed had to keep its old form too. Two known issues needed an old program to be running. The coming changes replace the rule for
acknowledging, the open window and the log's entries, and each would have needed both forms to work side by side.

| Option | Cost |
|---|---|
| A rolling upgrade again | Two rules for elections in one group, and two open windows. The old rule's holes stay open until the last node is upgraded |
| Stop all, start all, and control raises the format when it first meets every node | The gates stay for those seconds, and for good if one node is dead |
| Stop all, start all, and a program takes any stored view to have at least its base format | Chosen. No gate is left |

Old and new nodes cannot talk, since the greeting's version differs. So whatever runs beside this program has at least format 3, and
nothing needs to wait for control to say so. The ratchet is unchanged above that, and a test still rolls to a build of format 4 and back.

Replicas cannot migrate apart, because nothing is rewritten at the start: a catalog's format rises by an edit in the group's log, and
the gates that replay old edits stay. The test kills every process seven times, from 25 ms to 1.6 s after its start, before it lets the upgrade finish.

## What we found on the way

- `af08deb` refuses a newer peer without logging why. The newer node does log it.
- A simulator test that allows a planned stop 100 ms failed with 107. Our first guess was the caller's doubling pause between attempts, and a
  pause of a quarter of the time so far changed nothing (53 to 105 ms over 40 pairs of seeds, against 38 to 107). `d5497f8` itself gives 64 to
  113 ms, and is over the limit for 12 of the 40 pairs: the test had passed by its seeds. A write whose third voter had just gone waited for the next 100 ms tick.

## What all of format 3 cost

`d5497f8` against `00e8309`, which has the in-sync rule, late points and a renewed profile. They ran in turn, three times each on a quiet machine, with the commands of docs/benchmarks.md. The ranges overlap.

| Thousands of points a CPU-second | `d5497f8` | `00e8309` |
|---|--:|--:|
| Collectors | 357, 396, 440 | 388, 416, 423 |
| Large requests | 932, 834, 1,002 | 918, 956, 952 |
