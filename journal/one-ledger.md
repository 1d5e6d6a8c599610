# One ledger of processor time, and one tree of memory

## The problem

The [former scheduler](scheduler.md) kept 15% of a core idle for the next write, and steered the other work by the idle time that was left.
A full core has none to steer by, and neither has one that other programs share. So it had grown fixed shares for each class, a share for quick queries, one that
scans borrowed, and one that rose when a job was overdue. Nothing related these to what the process really got. Beside lists of meters, stores were 71% busy while a query for one meter waited 0.6 s.
Memory had the same fault: a router's pools added up to 2.3 GiB and a store's to 896 MiB, whatever the process's limit.

## The design

Live work is counted and never asked: it is the process's processor time, less what jobs were billed. It is one more class in a weighted fair queue. A job runs if its
class is behind, or if no live work is ready. `docs/admission.md` has the weights.

**How does a job know that no live work is ready?** Go has no priorities, and while all cores compute it polls the network only every 10 ms. A write that has arrived is not even runnable until then.

| Way to stand back | Outcome |
|---|---|
| Keep time idle | The former design. It wastes that time, and fails when there is none |
| `runtime.Gosched` | The caller goes before the network: 999 of 1,000 messages were still unread when it went on |
| Count the runnable goroutines, and sleep while there are any | A prototype. It cannot see what is unpolled, and each sleep is a millisecond |
| **Wait on the poller, for an event that the job has raised itself** | Go polls exactly when it has nothing else to run. It takes one write and one poll. A test shows that what has arrived goes first |

**A slice is billed by its thread's clock,** which takes 0.8 µs to read. On a shared core the wall clock would bill a job for other programs' time.

**A short wait keeps its slice.** The prototype gave up the core at each read that might block, which on tmpfs is every read. It made the script of bulk readers four times worse than the release.

**A class that had nothing to do starts 10 ms behind live work, whatever its weight.** In the prototype light classes could save up more than heavy ones.

**Going cold takes its deadline from the age of its oldest hot width.** Each step used to get a fresh one, so the lag grew while nothing was overdue. My first version used the age alone.
A shorter retention would then have made days of work overdue at once, taken half of each core from writes and raised an alarm. So lag that grows faster than the clock is forgiven, and repaid at a tenth of the time that passes.

**Quotas.** Go rounds a container's quota up, and to at least two cores, so the quota is read from the control group. Jobs that can wait stop at 85% of it, since the kernel would otherwise stop live writes too. That has unit tests, and was not run in a container.

**Memory is a tree** whose parts may add up to more than their parent, each with a floor. It has one mutex, taken once for a request or a page. The hot tier is measured each second, and caches give way to it.
I first made every budget proportional to the limit. On a machine of 125 GB a store then held 3.9 GB, most of it read ahead, and streams stalled for longer, so reads stop at 1 GiB.

## What it costs writes

`wattshed bench --meters 3000000 --batch 5000 --saturate --duration 4m` ran on four cores, alternately before and after the fair queue. Nothing shows beyond the noise.

| M points a second | | | | | | | Median |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 3.70 | 3.41 | 3.82 | 3.73 | 3.35 | 3.41 | 3.55 |
| After | 3.32 | 3.48 | 3.89 | 4.16 | 3.38 | 3.85 | 3.67 |

A job sees only its own process. Where several nodes share cores, the jobs of one no longer give way to the live work of another, and only the kernel shares the time between them.

## What remains

The manual's page lists ten mechanisms. These are gone from stores and from reads: the room and its idle reserve; the lent, quick and overdue shares; the refusal of small queries by their wait;
the router's six pools for queries, with their headrooms; and the fixed sizes of a store's read-ahead, sums, caches and waiting writes.

[A later entry](full-stores.md#what-remains-beside-the-ledger) brings this list up to date.

| Still apart | Why |
|---|---|
| The poster's restraint | It judges the disk by delay. Nothing counts a disk's spare time |
| A router's gaps between refused calls | A refusal costs a full store as much as a small page |
| The memory that may wait for a silent group | It keeps a dead group's queries from filling a share |
| 24 MiB of late calls for each group, and 128 MiB of an import's shared buckets | The first keeps one group from taking all groups' budget. The second is not in the tree |
| The buffers of flushes, seals and uploads, and the log's cache | They are bounded by how many run at once, and come out of the part that is not granted |
