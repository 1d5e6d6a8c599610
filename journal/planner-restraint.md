# A planner that does no harm

## The problem

On separate machines, one store's death at the peak drew 23 schemes in 150 s, and another run 33 with no recovery. The planner read three things wrongly. Refused load looked like low load, a backlog looked like
a heatwave, and catch-up looked like a shortage of CPU. It also never looked at free space, and threw away the replicas of a store that had only been rebooted.

## A model with limits

`internal/role/planner/machines_test.go` gives each store a speed and a disk. A leader pays 1.6 for a point, a standby 1 and a spare 0.4, and a moved meter costs double for one period. What a group cannot take
never reaches its leader, and comes again later. The costs are guesses. With nine stores whose speeds change, and heatwaves that come and go, over 15 minutes (`go test ./internal/role/planner -run Unequal -v`):

| Seed | Refused, with nothing changed | With the planner | Schemes |
|---|--:|--:|--:|
| 0 | 0.92% | 0.14% | 3 |
| 1 | 4.26% | 0.13% | 3 |
| 2 | 1.52% | 0.01% | 0 |

With seed 2, handing over leadership was enough. These are the first version's figures, which real machines [did not bear out](#on-separate-machines-the-first-version-made-things-worse).

## Offered load

| Option | Outcome |
|---|---|
| Routers report what they refuse for each group | Not built. It is 60,000 numbers a second at full size, and senders' repeats inflate them |
| Stand still whenever routers refuse | In the model a heatwave that overloaded one store waited 33 s for its second scheme, because the total that arrived had stopped growing |
| **Routers report one total. It is added to the ranges of the stores that are short of CPU, and the planner stands still unless the sum has grown** | Kept |

## Finding a slow store

Idle time misses a slow disk, a slow link and a container's quota. We tried two signals with `wattshed bench --stores 6 --meters 600000 --batch 2000 --duration 80s --heat-for 0s`, on three cores, and stopped one
store for 240 ms of every 300 from second 35 on.

| Signal | Longest wait in each 10 s from second 40 on |
|---|---|
| The leader times its own entries (`f03ad9b`) | 241 to 248 ms, and 239 to 249 in a second run. Nothing was handed over: a write waits in the socket, where the leader cannot see it |
| **Routers time their calls, and name the slow stores** | 9 to 38 ms, over three runs. The first release stays at 242 to 275 |

The routers' signal first had to be unbroken for 2.5 s. Slowness that came and went then took 10 s to show in the simulator, so three bad seconds close together now count.

## Disks, reboots and groups

On real processes with `--late-window 60s`, under 10,000 points a second or less, one run each. Small disks were file systems in memory, filled with ballast.

| Case | The first release | Now |
|---|---|---|
| One of four stores stays away, and its replicas do not fit on the others | 100% refused | 0%, and status says that repair is blocked |
| Three stores are full, and three empty ones join; 15 s later | 51% refused | 0% |
| One of six stores has no byte free; 45 s later | It is still in all its 16 partitions | It is in none |
| A zone's three stores are each away past the repair delay | 9 groups become 18, with 6 schemes | 9 groups, no scheme, loads of 0.99 to 1.01 |
| From 3 stores to 12 and back, three times | 33 groups, all taking points | 15 groups, of which 6 take points |

A copy's margin is a fifth of the store's data, not a part of its disk. A part of the disk would stop all repair on a machine whose disk is mostly full of other things.

We thought of a longer repair delay for reboots. It would leave a dead store's groups short for longer, and dropping an unfinished copy costs nothing. The original then counts as a new member
for fences, since no one needed its pledges while it was leaving.

## On separate machines, the first version made things worse

With 21 stores and 11 routers of one core each, it made 89 handovers and 18 schemes in the 9 minutes from the heatwave on, and waits reached 60 s. The first release had 1.2 s at that size.

The model and the runs on one machine had hidden the cause. Packets and queries follow the leader, so where each store leads one group, a handover took the taker's machine from 50% to over 90%. The taker then looked slow, and
leadership went back and forth every few seconds. The burst at a cluster's start set it off too. Standing still did not hold either: ranges moved, up to 411 at a time, while points were being refused.

A second run, on 15 stores and 9 routers, showed a second fault. Three handovers in its first 20 s were never undone, since a leadership returned only to a store whose disk was under 90% used, and
those machines' disks were mostly other people's. The three stores that led two groups each reached 97 to 100% at the peak, beside three that led none at 40%.

| Cure | In the model, refused on seeds 0, 1 and 2 | Outcome |
|---|---|---|
| None | 0.14, 0.13, 0.01% | The faults above |
| A fixed cost of 65% for a leadership, and 8 s of evidence | Seed 2: 2.20%, which is worse than doing nothing | A store at half speed kept its leadership. Dropped |
| **The cost is learned from the last handover, and is at least 20%. The average must be high too, and an overworked heir may give a group back** | 0.14, 1.13, 1.19% | Kept: it is worse in the model, whose costs are guesses, and errs towards doing nothing |

With that cure, 15 stores and 9 routers rode out the heatwave and a death, with waits of up to 5.6 s. On collectors' traffic, 15 stores at a mean of about 70% did not. One slow store's share was cut,
two schemes moved 95 ranges, the takers fell behind on their new meters, and waits stayed between 5 and 60 s. So a share is now cut for want of CPU only while the stores average 60% or less. The model then
refuses 0.54, 0.80 and 1.04%.

## Relief that no caller had asked for

Twelve minutes of faults at the peak, on 15 stores and 9 routers of one core, drew 31 handovers and 10 schemes ([the run](real-machines.md#one-fault-after-another)). Most of the late windows followed one of those, and not a fault.

| What it did | Why that was wrong | Now |
|---|---|---|
| A store that stood in for a dead one handed over its own group, at 81% of its CPU and a p99 of 171 ms | No caller was waiting. The heir led two groups for six minutes | Only a store that routers call slow hands over. The bound for that rose from 60 to 100 ms, since a beat alone is 40 |
| A store that led two and lagged gave up both | One was enough, and two heirs were now near their limit | One at a time, if its CPU explains the lag |
| Every leadership stayed away for 2 minutes or more | Each passing trouble left a pair of stores with none and two, and those with two failed next | 15 s after a shortage of CPU, whose end can be seen. Two minutes for a disk or link, whose end cannot |
| Three schemes took ranges off a store whose core a neighbour filled | It led nothing by then, and kept up. The takers did not | A share is cut only for a store that lags or falls behind, or while points are refused |
| A store with 150 ms of delay on its link led for 35 s | The learned cost of a leadership had reached its top, so no heir seemed to fit | The cost is the measured 0.4 and is no longer learned. It does not count when the cause is not CPU |
| Backlogs after a cut link and a power cut drew six schemes | Growth with refusals passed for a heatwave | Not in a spell of trouble that a fault began. A new planner takes replicas that are catching up for such a fault |

The model now has the routers' signal, and refuses 0.92, 0.40 and 1.05%. On seed 0 that is no better than doing nothing: its slow store only stands by, which costs writes nothing on real machines.

## One group that holds up all senders

On 30 stores, one group's leader was full and its standby had lost 65% of its time, so the lead had nowhere to go. Each sender waits for its slowest group, and the whole cluster fell to 55% for a minute.
The autopilot took 55 s to act, and then moved a fifth. The load had fallen, so it took the trouble for an ebb, and few points were refused, so it saw no heatwave. A requested scheme also began its wait again.

The model now has such senders. Two members of one group become too slow by 1.8 times.

| Design | Seconds until senders catch up, with the others 50% busy | 65% |
|---|--:|--:|
| Cuts of 30%, every 10 s | 56 | 68, and the backlog stayed |
| Act after 5 s of refusals, though the load falls; size the cut by the stores' 8 s mean | 18 | 63 |
| **The same, by their last reports** | 18 | 26 |

With the slower mean the first cut was too small, and the schemes that evened out its takers put off the second. On the three seeds of unequal machines it refuses 0.09, 0.82 and 1.04%.
The rule that the stores average 60% or less is gone. It now counts what the moved meters would add to them.

The next run had the same trouble, and the autopilot cut that store only once. The store had no idle time for two minutes, but part of that went to flushes and seals, which did not count, so it never looked short.
Their lasting mean counts now. At `b21be7f6` no slow store held up `main.plan` for 500 s, which is one run on other hosts. [It then fell when a store was killed](where-the-time-goes.md#later-runs).

## What is not known

- A backlog that follows a fault outside the cluster, such as a collector's lost link, still looks like a heatwave. The pause between schemes bounds the cost.
- A store's cut is forgotten when control changes its leader.
- The balance still takes a point to cost the same on all three members.
