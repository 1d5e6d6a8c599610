# When does a lead move for the processor's sake?

## The problem

A leader [gave way](giving-way.md) when its callers waited, unless its own process had 90% of the core. On small machines the kernel, a tunnel and the host take half of it, so no process ever had. Any full store is late, and so:

- After a surge on three stores the leads went from 2, 2, 2 to 0, 1, 5, and the store with none was half idle.
- In a simulated cut with 75 routers, 56 of 60 leaders that gave way blamed a choked link. No link was limited.
- A stolen core moved nothing, since the wait built up in the senders. They fell 12 s behind.

## The rule

Each message carries the sender's spare time, which [the ledger](one-ledger.md) counts from idle time. A store with under 10% is **short**, whoever has taken the rest. Only its disk's own delay then counts against it, and nobody takes its late messages for a queue on a link.
It passes on a group only to a member that would have time left. The `contended` state and the process's own share are gone.

What "would have time left" means took four attempts. Runs on 30 one-core machines showed the faults of the first and third.

| The heir needs | What happened |
|---|---|
| 30% spare in the last 0.3 s (`40a00cd5`) | Two leaders chose the same heir in the tick in which it took back its own leads. On separate machines one lead costs 30% of a core, so heirs ended full: 69 moves in 80 s |
| 30 points more than the leader | Cured the needless moves of one simulated seed, but knew nothing of a group's size. It was never committed |
| Spare time, counting seals and replays as spare | Heirs said 51 to 74% on hosts with no idle time. That work can wait, but must be done |
| **Idle time, less the lead's cost** (`793f7759`) | Kept. The cost is the heir's own busy time, shared out by the points that it counts, with a led point as three followed ones. So it holds for a slow host |

That was too strict for a host that had lost 68% of its time, whose peers had no room for a whole group. A leader that is over a second behind now takes any member with 20% idle.

A store that has given way for lack of time asks for the lead back only once it too would have 20% left. Its idle time counts over 5 s, so that takes up to 6 s after its core is free again, where it took 3. Its test was eased to match.

The leader goes by the last 0.3 s, in which a flush counts as spare. Otherwise every flush would look like an overload. At first a second without spare time was enough, even if no caller waited. That moved three leads in 25 s at delays of 8 to 38 ms, so it now takes three seconds.

## What trials with a cost found

`peak_test.go` strikes simulated stores that are about 55% busy.

| Fault | Cure |
|---|---|
| A stolen leader passed on one group five times, and kept the other for 1.2 s. The vote that deposed it was behind a second of entries | Only the first time counts as a move. A follower that is out of sync, and reads its messages 0.2 s late, gets no new entries until it is [fed](feeding.md) |
| After a stop of all nodes, leaders stepped down 0.6 s after their election, since full followers answered late | A late follower counts as heard for 1.8 s while either node is full |
| A store with 27% spare, and then one with 39% beside a flooded peer, still passed for choked | A link is choked only on a node with 30% spare, and its heir needs 20% idle |
| Control moved leads off a full store that "does not answer" | That takes six silent seconds now, if the store was full |

**A wrong guess.** Followers first waited twice as long for their leader if either node was short. A zone's cut then cost 1.2 s in place of 0.7. They now do so only if both are.

## Members that flap

On separate machines, 594 members fell out of sync in five minutes, mostly on the same stolen hosts, and each time all writes waited 0.1 to 0.2 s. Falling late again within 20 s now keeps a member out for 2, 8 and then 30 s.
Such a group has two members in sync for longer, so a power cut that kills one of those [waits](../docs/promises.md#waits-for-proof) more often. At first it also kept its cluster from ever being settled, and so from a rolling restart.

## The replica's lock

Traces from those machines showed calls waiting 170 to 350 ms for the replica's lock. Its holder waited for the outbox, whose holder had lost the core in a send. A flush now sends with no lock held, and what callers ask is published at each unlock.
Later traces had half of all waiting for locks in one setter that each write called. Neither change was timed by itself.

## Results

Three one-core stores as processes, with packets of Ethernet's size and a program that doubles each store's cost. The stores and that program took 48 to 65% of each core, and interrupts 5 to 15% more. Each figure is one run's longest write, in seconds.

| Fault | `4c6f07b7`, as reported | Now |
|---|--:|--:|
| Three programs spin on a store's core | 12 | 0.13, 0.24, 0.20 |
| A store's link is capped at 60 Mbit/s | 2.4 | 0.72, 0.84, 0.67; later 0.65, 0.72, 0.76 |

With the other stores 75 to 85% busy, no heir had 20% left, and a stolen core made senders wait 2.7 s. After three seconds of shortage, 10% is now enough. The next run waited 0.3 s, but its stores were only 59% busy.
Senders that offered up to 300% of the capacity moved no lead in three runs.
The link took 1.19 s until a choked leader's delay counted double, since its handover has to pass through the same queue.

## Control's own moves

Control still moved leads when routers called a store slow, which they did at 100 ms and three times the usual wait. On separate machines half of the hosts lose 20 to 50% of their time for 10 to 30 s, whatever their load.
In six minutes on 30 stores, control made 20 handovers. Six were for a store that "answers slowly", which then led nothing for two minutes. Their heirs led two groups with no idle time, and were the next to be slow.

| Option | Refused in the planner's model, on three seeds | Outcome |
|---|---|---|
| As it was | 0.92, 0.40, 1.05% | |
| Control never moves a lead for time or delay | Not run | A store with a fifth of a core stayed the standby, and 1.3% of the points were refused for good |
| **Control names the member that has taken over, once that has lasted 10 s and the store is still short** | 0.92, 1.04, 1.82% | Kept. The former leader then rests |

The model is worse on two seeds, since its stores give way only to the standby, while control could choose. Real stores can rouse the spare too. With nothing moved it refuses 0.92, 1.52 and 4.26%.
Routers no longer time their calls for control, and name only the stores that do not answer.
