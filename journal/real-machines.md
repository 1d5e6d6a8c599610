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

**What was left.** A meter that was new to a group cost about twice the usual for one interval, mostly in page faults, until [a reserve](fresh-memory.md) took those away.
Sixteen stores get 18 groups, so two of them lead twice from the start.

## One fault after another

Twelve minutes on 15 stores and 9 routers, with large requests, 500 queries a second, and the heatwave from second 20. One run each, on different hosts, with clean audits. Each cell is the worst 10 s p99 in ms
from the fault to the next one.

| Second | Fault | `3fa911c` | `6f5f3ad` |
|--:|---|--:|--:|
| 60, 100 | A store is killed, and returns | 212 | 208 |
| 150 | A store is paused | 1,235 | 1,199 |
| 180 | It resumes | 7,757 | 430 |
| 230, 240 | A store loses its disk, and returns empty | 1,124 | 289 |
| 300 | A busy loop takes half of a store's core for 50 s | 576 | 205 |
| 395 | A store's disk is capped at 8 MiB and 40 operations a second, for 40 s | 2,209 | 1,210, and 254 at most after 10 s |
| 465 | A store's packets are delayed by 150 ms, for 40 s | 705, for all 40 s | 423, for one window |
| 535 | The routers cannot reach a store, for 40 s | 9,700, and over 1,100 for all 40 s | 2,946, for one window |
| 620 | Every process is killed, and started 5 s later (2 s in the second run) | 60,000, and not back within the gate in 95 s | 19,617; back within the gate 48 s after the start |
| | Handovers and schemes that nobody asked for | 31 and 10 | 8 and 0 |

The second build has [a planner that waits for callers' word](planner-restraint.md#relief-that-no-caller-had-asked-for), half the messages, and catch-up that the sender paces. No run has one of those alone.

**Where the tail comes from.** I expected flushes or the garbage collector, and timed each log write, entry, call and 20 ms sleep in a throwaway build. With no fault, nearly every call over 170 ms was on the one
store whose host stalled it, or had no slow step in any process, as a lost packet would have it. A machine reports steal that grows with its own load, 25% when it is full, so 50% busy is two thirds of what it can do.

**A pointer that a caller's own error could set.** While the routers were cut from one store, some calls waited out a whole attempt on it for all 40 s, though it led nothing. A router remembered as a group's leader
any address whose call ended in an error other than silence or a redirect, and its own full send queue is such an error. It now remembers only an address that answered. I did not trace that cause, but the waits are gone.

**After a stop of all nodes** a store replays up to a minute of log for two groups, which fills its core for 10 to 20 s. The routers then drain that backlog at 97% of theirs.

## The rehearsal on 198 machines

`full.plan` at `5404104` with 150 stores and 45 one-core routers. Every audit was clean, and **the gate was missed throughout the heatwave**: 290 to 420 ms, up to 10.6 s with a zone cut off, and 21 s with the fleet tripled,
where one batch was never acknowledged. The stores were 20 to 45% busy. The routers' machines were 70 to 90% busy with their processes at 16%. Among so many groups each request is a call of its own, which makes seven
packets, and these tunnels take 0.1 ms for each. So 60 one-core routers cannot carry collectors' traffic on such a network, whatever the process does, and the plan now asks for three cores there.

- Six stores handed over for "answering slowly" to routers that were themselves full. A store that gets few calls is now named only after three long waits in a row.
- The 2% audit took 13 s. Last time it could not finish: single meters cost a cold page each, so the sample is now in runs of up to 128.

The same machines, as 135 stores and 60 routers, with large requests for 60 s and the first 20 left out:

| Ids | Heatwave | For each node | p99 of each 10 s in it | Bottleneck |
|---|--:|--:|--:|---|
| Regional | 24 M points/s | 121,000 | 324, 232, 450 ms | Twelve of 16 generators saw at most 195 ms. The other four were on machines that were 71 to 92% busy |
| Scattered | 10 M points/s | 50,000 | 308, 262, 323 ms | Each request waits for a relay and for the slowest of 135 groups. Stores were 30% busy, and routers 55% |

## Twenty-six minutes, three ways

`heat.plan` at `52efb27`, side by side. That build, like the two above it, had loops in assembly that [have since been removed](per-point.md).

| Traffic | Stores + routers | Windows over the gate: of the 100 before any fault; of all 156 | Worst | What happened |
|---|---|--:|--:|---|
| Large requests, regional | 15 + 9 | 0; 5 | 1,206 ms | The pause cost one window. Four were at 251 to 329 ms while the dead store's replicas were copied. No point was sent again, and no leadership was handed over |
| Large requests, scattered | 21 + 11 | 26; 46 | 1,601 ms | Every request waits for the slowest of 21 stores, which was at 524 ms before any fault. The replacement cost the worst four windows |
| Collectors | 15 + 25 | 2, at 252 and 259 ms; 47 | Over 60 s | The emptied store was still copying one group 200 s later, since its leader was 90% busy and copies wait for room. The plan then killed that leader, so the group lost its majority. The collectors' connections filled with that group's retries, and the load fell behind for good. The audit could not read that group |

The third is two faults in one group, which the promises do not cover, but the slow copy made it so. A copy could come from the member that stands by, when the leader has no room.

The first row was run again at `3af5210`, in Go alone and on other hosts, and was worse: 2 and 8 late windows. The two before any fault, at 396 and 312 ms, came at seconds 460 and 470, about when the first spans are sealed.
The paused store's return cost 4.8 s, where it had cost nothing. I did not find out whether the build or the hosts made the difference.

**A scheme change every 5 s**, with every fourth moving 200 partitions, on 15 + 9 for 150 s: a p99 of 213 ms, between runs of 142 and 157 with none, and no refusal. Late points go to the ended partitions, so each request
makes more calls, and probably for that reason the stores ask for every second beat.

## A thousand machines

`full.plan` at `dfb4ac9`, whose program is that of `0c5003d`. Writes did well, and the one cold store did not. Its tunnel runs on one core, which was 97% busy from the tripling at the latest
until 9 minutes after the load. It took in 24 GB, where the first release's run left 8.8: the mirror adds the hot blocks, and at this plan's retention of 2 minutes all data also goes cold at once. Stores then took it for hung, and refused
cold reads with that reason. Two audits failed so. The third ran once its disk was full and the uploads had stopped, with a minute of machine time left. The rehearsal's cold store had peaked at 89%, which I saw and did not act on.

- Uploads should give way to reads, across the cluster. Nothing paces them now but each store's own processor.
- One batch of 14 million was never acknowledged, here and in the rehearsal. The Go client spent its 30 s on one cut-off router after another.
- The control leader's machine was 41 to 52% busy before the faults, and 59 to 72% with the fleet tripled and 5,000 partitions.

One run of `full.plan`: collectors' traffic for 330 s on 900 stores, 60 routers of three cores, and one cold store. Routers of one core did not keep up in a rehearsal. **The run does not pass.**

| Gate | Result |
|---|---|
| p99 under 250 ms outside the faults, and within 10 s of each | 61 to 137 ms through a paused router, a killed control leader, ten killed stores and the tripled fleet. Cutting off a zone cost one window, at 4.6 s |
| Every point acknowledged | **Missed:** 115 of 1.47 billion were not, since the client kept choosing cut-off routers for 30 s |
| Every scheme at all routers within 1 s | Within 0.4 s, but for routers that were paused or cut off, and one at 1.5 s as the zone returned |
| The control leader's machine under 50% | **Missed:** 41 to 52% before the faults, and up to 72% with the fleet tripled |
| Queries | **Missed:** 35,000 failed, while uploads filled the cold store's link |
| A clean audit of 2% | **Missed:** once the uploads stopped, 33 of 36 generators read their share, or 1.8%, and found no fault |
