# Where does a store's memory go after an outage?

## The problem

Stores of 1 GiB, with 95% of their limit of meters, took up to 1,184 MiB after 35 s without processor time. An [earlier fix](bugs/unflushed-points-ignore-the-stores-memory.md) had bounded the memtables, and had not found the rest.

It was the table of meters. A meter that misses a report gets a record of its gaps, so that the late point needs no look-up. That takes 40 B beside the meter's 60, and was meant for the 1.5% that are often late.
After an outage every meter has one, on three replicas if the spares have woken, and kept it for a late window. In a profile of an overloaded cluster, saving those records took 9% of the flushing stores' time.

## The options

Each row is one run of `test/fixed/long/store-passes-its-memory-limit-after-a-cpu-shortage.py`, with 10 million meters and 0.67 million points a second. Other changes to overload came in between.

| Version | Peak, MiB | After the shortage |
|---|--:|---|
| Before | 1,184 | 1.3 M points/s, and still behind after 50 s |
| Near the limit, only one meter in 32 gets a record | 983 | **0.4 to 0.9 M/s,** and never caught up. The backlog was looked up, with no memory to recall pages in |
| The others' gaps go into **panels** | 1,003 | Caught up in 20 s, but the stores stayed 95% busy with flushes |
| And a first cell has room for one row while memory is short | 859 | Caught up in 10 s, and then 15% busy. The spares stayed at rest in this run, which is part of that |

A panel has 32 slots of 256 neighbouring meters, a bit for each. An outage of a minute takes one or two, which is 4 to 8 B a meter, and a whole late window 28. A store near its limit keeps the newest two.
The saved history has the same format as before. Records and panels are forgotten once their holes are filled.

We considered one hole in the spare bits of a meter's state, which needs no memory. It would count slots modulo 256, and a stale one would double a point.

Three smaller leaks were closed with the second row, and not timed apart. Chunks that memtables had given back lay idle while the tables of woken spares took fresh ones.
The reserve of a sixteenth came on top of the limit. And a replica checked its memory only after each 64 entries.

## Wrong guesses

- That forgetting is always safe because it only costs look-ups. It is the cliff of [recall](recall.md), just when there is least time and memory.
- That a silence as long as a meter's step is no hole. A meter that reports every 5 s leaves one empty slot when it misses a point, and its step is too long just after a gap.
