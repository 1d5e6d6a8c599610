# How is the other side of a recovery fenced?

**The problem.** `recover` could not tell a dead store from one beyond a cut. Three scripts showed the results: both sides answered short and `complete`, a working side stopped as `forked`, and an old disk of a control that had begun as one node led beside the grown one.
The stores noted each new incarnation in the bucket, but only after the recovery, only for control, and a store that lost the bucket kept its last finding.

| Option | Outcome |
|---|---|
| A lease that ends service | Not built. It stops a live majority whenever a node and the bucket are away together |
| Stores write a sign of life every 5 s while they miss a peer. `recover` watches for 15 s, puts a claim, and waits 15 s | Not built. It takes 30 s, and one dead node has every other store write for days |
| **`recover` puts a call. The store and the recovery race to put its verdict with `If-None-Match`** | One wait of 12 s, and no write until somebody recovers. `model/rollcall.pml` holds in 7,610 states, and five weakenings fail |

One wait is enough, since a store that has seen a call trusts itself again only once its own verdict stands. Time decides only whether an answer is flagged, and that assumes that monotonic clocks keep counting.

**Who looks.** A recovery needs a member of control that has lost the store. So a store looks only while control is silent or one of its members is down, and for 4 s after. Looking at all times would be simpler to prove, and the model does not cover this saving. But it would cost 43,200 listings a day for each store.

**The recovered side** cannot tell either, if the other lacks the bucket. An open-ended known loss would make every answer incomplete, and stop data going cold. A doubt says the same and holds up nothing. It shows only if a router and most of a group's worth of stores are silent, since fewer can take no write. At first it also showed after the processes had merely been killed, which a script of lost orders called a false flag. So control now keeps calling those machines, and a store does not count while its machine has refused every connection. One that ran only while control had no leader would be missed.

**A recovery that dies after its roll call** leaves stores dismissed, and no view will ever readmit them. We first meant to end a dismissal once control has the recovering member as up. But a new leader beyond the cut has it as up for 3 s. So the store asks that member itself.

**A wrong guess.** We dropped the old notes' hash of an address as needless. A test then showed a drill's dismissals stopping the cluster that later moved to its site. The hash is back.

**A lone control** now adds no voter that its own `--control` does not name. The flag is not on the disk, so an old disk asks those members before it leads. The notes of control's growth in the bucket went. Flags that are put back with the disk remain a case of several old disks.

**Cost.** A recovery takes 12 s longer. With a member of control and the bucket both away, answers are `unverified` after 10 s. A store that stalls for over 10 s flags its answers for up to half a second.
