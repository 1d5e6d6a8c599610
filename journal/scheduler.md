# One scheduler for each store

**The problem.** Seals, flushes, replays and queries ran as equals of live writes, and each had its own pauses or none. On a one-core store, two of them at once raised a
commit from 25 ms to over 100, and a death at the peak cost seconds.

| Option | Why not, or why |
|---|---|
| A fixed duty cycle for each kind of work | What there was. It is too slow on an idle machine and too greedy on a full one |
| Kernel priorities | An earlier trial at nice 19 lost leaderships, probably since a background thread held a lock |
| Pause while a write is in flight | Blind to the network's work and to other processes, which take half of a one-core machine |
| **Slices of 1 ms out of the machine's idle time** | Sees all of those. Chosen without building the others |

**Room.** Every 100 ms the rate becomes what jobs took, plus half of the idle time beyond a reserve of 0.15 √cores. A full machine does not show by how much it is short, so the rate
then falls to 0.6 of what was taken. With no live write for a second there is no limit, so a fleet-wide query on a quiet cluster has every core.

**Rank without starvation.** A higher class may borrow room from further in the future, so it finds room where a lower one does not. Each class also has a least share, which
[rises to half of the cores](write-path.md#the-bound-on-arrears) once one of its jobs is overdue. That is what makes deferred work finish: under overload it takes time from writes, which are then refused early.

**A slice is a lease, not a lock.** A job that blocks on a disk loses its core after 5 ms. So a forgotten wait costs accuracy, never a deadlock.

**A wrong guess.** At first no job waited for more than a second, so that it would notice a close in time. On 21 one-core stores at the peak, one store had 256 pages waiting. Each got
its slice every second, and queries took 42 to 62% of a core that had no room at all, against a share of 20%. Queries now wait for their turn, however long.
