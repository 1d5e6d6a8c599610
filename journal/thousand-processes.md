# A thousand nodes on one machine, through a cut zone

Witnesses and the in-sync rule had never run at the target's size, and on a thousand machines control's leader had been [up to 72% busy](real-machines.md#a-thousand-machines). The goal is under half a core, also while a zone is cut and returns.
`tools/scale/rehearse.sh` plays a plan as processes and cuts a zone with nftables. `control.plan` has 936 stores, 60 routers, and 30,000 points and 50 queries a second.

## The runs

The smaller ones shared a busy machine at the lowest priority. Those of 1,000 had 32 cores to themselves, 42 s of load and a cut of 15 s. They use about 20 of those cores before any fault. Every audit that ran was clean.

| Nodes | Build | Control's leader, % of a core: mean / worst 5 s | What else happened |
|--:|---|---|---|
| 100 | Before the cures below | 2 / 3 | At the cut, writes waited 5 s and reads 16 s. Control changed its leader at the return |
| 300 | The same | 4 / 6 | Starved of CPU, with waits of 27 s. It shows nothing else |
| 400 | With the first two | 7 / 7 before, 6 / 9 cut, 9 / 11 after | The longest write took 3.8 s at the cut and 1.5 s at the return, and the longest read 3.4 s. Control held no election, and changed no member or leader |
| 1,000, no cut, three runs | `d5497f8`, with no witnesses | 16 to 19 / 18 to 23 | A p99 of 74 to 106 ms. 0, 310 and 423 needless handovers |
| The same | With the first two | 19 to 21 / 23 to 31 | A p99 of 54, 87 and 1,766 ms. In the last, forming filled the machine and control held 9 elections. 246 to 530 needless handovers |
| 1,000, cut | `357d6d7` | 18 / 18 before, 23 / 28 cut, 19 / 36 after | **The return filled the machine.** Waits reached 18 s, and control was elected 6 times |
| The same | The same | Not known | **It had not recovered 33 s after the return,** when the run was ended. Waits of 31 s, 16 elections, and no audit |

The six runs without a cut were meant to have one. Their machine lacked nftables, and the script went on regardless.

So the leader's process stays under half a core, in the one run that gave a figure. Its profile at 400 nodes is flat: a third is the chores, of which no part is over 12%, and a tenth is reports.
That is the process alone. On real machines the network has cost as much again, or more.

**The return at 1,000 was left open,** and [its cause](zone-cuts.md) was found later. It needs more than the 12 spare cores for some seconds, and once the machine is full, elections and nodes that seem down make more work. A node with its own core might never get there, but I have not shown that.
In the simulator, where computing is free, a return at 1,000 disturbs nothing. It does show the volume. Every group changes its witnesses at the cut and again at the return, in 15 revisions each time, and all nodes fetch all of them as JSON.
One member of control sent or received 90 MB in the 20 s after the return. I would try these in turn:

1. After a return, improve lists of witnesses that are all alive at 8 a round, not 64. The price is a minute more with two witnesses in one zone.
2. Give a node that is far behind longer than 1.5 s for its poll. Now it may time out and ask for all of it again.
3. Encode an update once for all who ask from the same revision.

## What was mended

| Seen | Cause | Cure |
|---|---|---|
| Control's leader gave way as the zone returned | The member in that zone had been called by its neighbours all through the cut, so it seemed to hear nodes that the leader did not | Only calls that the member could redirect count |
| Reads waited 8 to 16 s on routers that were cut off | Such a router was ready for 4 s more, and the client waited for its refusal even then | It fails `/ready` once control is overdue and no leader answers, and the client moves on. At 100 nodes the longest write took 2.6 to 2.8 s in six runs. The goal of 1 s is missed |
| Hundreds of handovers just after forming | Machines that were busy starting skewed the first choice of leaders. The first plan mended only 64 chains of that, and on a ring the rest are long | Chains among new groups are not counted, and a chain has at most 12 running groups. Both later runs had none |

## Wrong guesses

- I expected the search for witnesses to run for every group while a zone is down. It does not, and a round takes 3 ms at 936 stores.
- I blamed the waits at the return on connections that were still being dialled. Keeping a returned router unready for 2 s more changed nothing at 100 nodes, and nor did making a returned store wait 3 s before it leads. All six runs were under 125 ms. Neither was kept.

## What the last runs on separate machines left

- **115 points were never acknowledged,** since the client tried one cut-off router after another. It has since learned to visit each only once, and now also leaves them. No run above that finished left a point unacknowledged.
- **35,000 queries failed** while uploads filled the one cold store's link. Nothing here mends that. Repairs now read from that store too, and back off when it is slow.
- **Scattered ids reached 0.4 of the regional rate.** Light load on one machine says nothing about that.

## Questions for separate machines

In this order. A later run is worth its machines only if the earlier ones pass. Each plan but `heat.plan` has been rehearsed at 22 processes, which checks only its flags. A plan's `cut` is for the network's tool to make.

| Plan | Servers | The question that one machine cannot answer |
|---|--:|---|
| `heat.plan` | 25 | Where a megabyte costs 8 ms, do the refill at 1,200 s and the replacement at 1,460 s leave every window within the gate, and how fast do they copy? Does [the floor](repair-speed.md#how-hard-to-press) lapse in time? |
| `heat-scattered.plan` | 25 | When every request waits for the slowest of 15 stores, is the gate still met? Last time 46 windows were late on 32 |
| `heat-collectors.plan` | 40 | Is the emptied store whole before the next kill, 200 s later? Last time it was not, and a group lost its majority |
| `next.plan` | 198 | Are 25 M points/s carried through a cut zone, when two thirds of the nodes take it all? Is the return quiet when each node has its own core? |
| `next-scattered.plan` | 198 | Do scattered ids reach two thirds of that? |
| `full.plan` | 963 | Only once uploads give way to reads: do queries all succeed, is the leader's machine under 50% with its network counted, and is the return quiet at this size? |
