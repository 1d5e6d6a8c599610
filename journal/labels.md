# Labels with dates

## The problem

Meter ids say nothing of the network. Five labels for each of 40 million meters must choose and group, change at dates, survive what the data survives, and cost writes nothing.

## Where they live

| Option | Verdict |
|---|---|
| Tags on the points | The write path pays, and a late change of feeder rewrites history |
| In control's state | Every checkpoint would carry about 700 MB |
| With each group's meters | They would have to move at cutovers, and an import could not be atomic |
| **One immutable file for each version, in the cold store** | Chosen. It is a segment of group 1's catalog, so sweeps, backups and restores treat it as any other |

A question is answered from one version. An import sorts its table in batches, merges them with the last version, and commits one entry. So even a small one rewrites the file.
40 million unsorted rows took 203 s through the command, with all processes on 3 busy cores. The router peaked at 176 MB.

## No index

The file is in order of meter, in columns, so a store joins it with its scan in step. It needs no dictionary of 40 million ids, and reads only its own ranges.
Blocks end where an id's hash says, and are cached by content, so a new version finds most of them there.

To find one feeder, a store searches a byte of each value's hash. It lists the meters if under an eighth match, and reads only those.

## Wrong guesses

- I took a cache of 128 MiB a core to be enough. One 3-core store with all 40 million meters read 9,900 blocks for every question, in 14 s. Each block now leaves a Bloom filter behind, in a cache of its own.
- A restore did not copy the file home, because its segment had no rows. The simulator found that.
- A meter's time before its first row counted as labelled, so meters that were not yet installed were silent.

## Found by using it

- A first import into a group with no points put its file before any manifest. Cut short, it left a folder that `check-cold` called damaged. It now puts a manifest first, as an import of points does.
- A column `Valid to` or `start_date` became a label, so a meter stayed on a feeder for all time, with no warning. Such names are now refused. Refusing values that look like dates would catch other languages too, but also a transformer named `10.2.2001`, with no way out.
