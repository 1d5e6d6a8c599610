# A backlog that never went cold

## The problem

With small thresholds, seed 2000000064 of `4eb497d2` plus "wal: start from outlines of large segments" failed. A minute after the cold store's trouble had ended, one group was still a minute behind the hot retention.
The first diagnosis was that tiny thresholds leave the cold tier too little throughput, which would have made it the test's fault.

## The cause

A trace of each chore showed otherwise. A handover took 0.1 s and moved a second of data, so it could have gained nine seconds in each ten. But a group's keeper ran each chore once a round.
In the minute after the faults, merges took 19.6 s, sweeps 16.2, handovers 11.8 and manifests 4.1. Each handover also makes work for the other three, so the lag stayed between 59 and 68 s.

The same holds at full size, where a step of a merge is about as large as a handover. Only handovers free the stores' disks.

## The options

| Option | Verdict |
|---|---|
| Skip the other chores while a handover is due | Not built. A full bucket needs its sweep, and an import has someone waiting |
| Repeat handovers for a fixed 10 s, as imports do | Not built. One real handover takes longer than that, so it would change nothing outside the simulator |
| Repeat them for as long as the other chores have had since their last turn | Taken. It needs no measure of size, and a backlog gets half of the time |

In the same seed the lag then fell from 69 to 32 s in 24 s, and was 2 s seven seconds later. A turn ends after the grace period at most, since a keeper that has just begun to lead has had no earlier turn.
During a backlog, merges, purges and imports may now take twice as long.

## The keeper's parts

`cold.Keeper` had 109 methods, and the state of every chore. The sweep, the scrub, merges, imports, purges and the absorbing of stranded copies each became a type with its own state, which left 78 methods.
They still reach the catalog, the intents and the uploads through the keeper, since they share one task and one intent. Ten seeds of each of eight kinds of trial gave the same fingerprints before and after.
