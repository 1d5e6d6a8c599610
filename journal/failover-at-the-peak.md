# Faults at the peak, on quiet cores

## The problem

[Giving way](giving-way.md) had been measured only on a busy machine, with under a minute of data and no sealing. At 45 to 70% load it took up to 5.8 s, with refusals.
`tools/failover/run.py` now runs twenty times as fast, so that three one-core stores seal while the fault strikes. Their data is in memory. Four rigs ran side by side on 32 quiet cores.
Faults came after 40 or 50 s, and the open window is full only at about 60 s. Every audit that finished was clean.

## The standby

Both groups of a store had the same standby. The planner now deals them out, and swaps standby and spare wherever that lowers a survivor's work after the loss of a store or its zone.
Counting running groups in that sum made a full store the spare of every new group, and overloaded the new stores, so only new groups count. Existing groups keep their order.

These runs show that change by itself, at 3.2 M points/s with scattered ids (S) and 2.9 M from collectors (C). Each figure is one run.

| | Before | After |
|---|---|---|
| Survivors' load after a kill, % | S 79 and 50, C 82 and 53 | S 61 and 66, C 66 and 68 |
| Longest write, s: a pause | S 0.83, C 0.71 | S 0.65, 0.74; C 0.79, 0.71 |
| Slow syncs | S 0.73, C 0.71 | S 0.68, C 0.72 |
| A slow link | S 0.93, C 0.90 | S 1.47, 0.99; C 2.8, 1.07 |
| A stolen processor | S 0.32, C 4.2 | S 0.53, 0.29; C 5.3, 2.0 |
| A zone with a router | S 2.5, C 3.2 | S 2.1, C 3.6 |

So it evens the load, and does not shorten the first wait. The very first run, of the old code, was overloaded before any fault while its host took the processors, and is left out.
The long waits of collectors came with stores that were not full. The generator needs 3.5 cores for that traffic, and shared five with routers and control. The later runs gave them seven.

## What bound next

**A choked leader spoiled the election.** Its entries trickled in unevenly, so a follower granted a pre-vote and then refused the vote. All then waited for Raft's random timeout, and the choked store could win again.
Such a follower now stands at once. Routers also stayed with that leader for as long as its late answers came. In 90 simulated faults the longest write took 1.70 s with only the routers' cure, 1.49 s with only the follower's, and 0.85 s with both.
On a later build, one of 30 seeds took 1.18 s.

**An overloaded store kept what it had won.** On separate machines, a half-speed store won both groups of a dead peer, and writes waited 7.6 s. Its other member rested, and overload did not count as failure.
It now rouses that member, and passes on one group at a time if the member is under half busy. I then made one late tick in ten enough, for the stolen processor. That did not bring scattered ids within the gate in 10 s.

## The table

`568913db` and `4d93070e` in turn, one run each. S is 3.7 M points/s, and C 3.2 M. Stores were 45 to 60% busy, but 66 to 82% in the runs marked †. Times are in ms.

| Fault | S: longest write, read | S: p99 10 s later | S: worst p99 after its end | C: longest write, read | C: p99 10 s later | C: worst p99 after its end |
|---|--:|--:|--:|--:|--:|--:|
| Kill | 376, 1,154† | 114 | 214 | 241, 220 | 60 | 59 |
| Pause | 649, 520 | 93 | 119 | 623, 546 | 46 | 146 |
| Syncs of 0.3 s | 748, 294 | 129 | 155 | 594, 272 | 50 | 83 |
| One-way cut | 825, 629 | 136 | 118 | 662, 545 | 55 | 64 |
| Link of 150 Mbit/s | 963, 911 | 125 | 131 | **4,813**, 278 | **3,767** | **2,038** |
| Stolen processor | 717, 719 | **541** | 121 | 280, 256 | 231 | 181 |
| Zone, with a router | **1,314**, 743 | 93 | 221 | 760, 973 | 48 | 103 |
| Replacement | 252, 130 | | 173 | 164, 108 | | 78 |
| Refill, with a scheme every 5 s | **1,340**, 1,863† | | **1,121** | 260, 136 | | 76 |

Clients resent what the cut-off router held. The run of S with a kill had 53,000 points answered `overloaded`, at a time that the rig does not show. No other row refused anything.

- **Repair** brought 1,291 MiB in 7 s, 772 in 5 and 827 in 5. In the refill of S the store was not ready after 30 s, with survivors at 87 to 92%. With the same faults at 2.3 M points/s on a busy machine, it took 6 s and no window was late.
  Another run there, whose processors other programs filled, copied only about 75 MB/s.
- **The slow link with collectors is unexplained.** Two elections were held in the fault, and no read waited over 0.3 s. The routers and the generator used five of their seven cores before it, which may be why the backlog drained so slowly. No logs were kept.
- **After a kill of all nodes** for 10 s, the oldest writes were answered 1.2 and 2.0 s after the start. The backlog then took over 30 s.
- **No needless election** came in 4.5 minutes on a machine whose load average rose to 300, with waits of up to 0.9 s. That was before relief went by one late tick in ten. In one other run there, two stores gave way when all meters were new at once.
