# What separate machines showed, that one machine had not

Each run is `tools/scale/heat.plan` or a variant of it, on one-core machines: 40 M meters, the heatwave from minute 17, and a death at minute 21.5. The first release had a p99 of 5.8 s at the
kill and 15.5 s at the return on 21 + 11. Hosts differ between runs, so no pair isolates one change.

| Commit | Nodes, traffic | Outcome | What it led to |
|---|---|---|---|
| `23d8ab4` | 21 + 11, large | Collapsed before the kill, with waits of 60 to 80 s. Clean audit | 89 handovers and 18 schemes: [the planner](planner-restraint.md). Waiting queries took 60% of a full core: [the scheduler](scheduler.md). Busy stores were asked again too soon |
| `9f25527` | 16 + 24, collectors | Gave up on points in the first minute. Stopped | A leader sent 1,350 messages a second, not 700: [the beat](beat.md#real-links) |
| `9f25527` | 15 + 9, large | Waits of 21 s at the peak. Stopped | Three handovers of the first 20 s were never undone |
| `58151a0` | 21 + 11, large, autopilot off | No retry. 60 of 162 windows over the gate, up to 817 ms; longest wait 1.7 s | The new window and the scheduler ride out a death. Two hosts took 30% of their machines' time |
| `29d69ad` | 15 + 9, large | Worst window 3.3 s, and no collapse. One audit gave up on a replica that was catching up, and was clean when repeated | |
| `29d69ad` | 15 + 25, collectors; one router's machine was lost | Longest waits of 0.2 to 0.9 s before the heat, and 4.7 s at that loss. Two schemes at the peak, then waits of 5 to 60 s to the end | No meters move off a slow store while the mean is over 60% |
| `107d2f9` | 21 + 11, large | 3 of 162 windows over the gate, up to 325 ms; longest wait 0.8 s | |
| `ae257d1` | 15 + 24, collectors; a second store's machine was lost at the peak, for a cause that is not known | Worst window 2.6 s, and no collapse | Fifteen stores are too few for this traffic |

**The wrong guess** was that a leadership is the cheapest thing to move. It moves no meter, but on a one-core machine it moves a third of a core of packets and queries.

**What is left.** A meter that is new to a group costs about twice the usual for one interval, mostly in page faults. That is why the first window of every run is late, and why a scheme at the peak can tip a busy cluster over.
Sixteen stores get 18 groups, so two of them lead twice from the start.
