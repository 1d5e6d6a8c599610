# After a stop of all nodes, routers wait for more than the promised 8 s

**Open.** `test/known/stop-of-all-nodes-refuses-writes-for-over-8s.py` shows it.

**Found by** the tester of the fixes to the core, a model, who measured 9.1 s. The tester is right.

**How it showed.** On real processes with default settings, one run each unless stated:

| The stop, and who starts | First write stored, after the stores start |
|---|---|
| 15 s, all nodes together | 9.0 s; 10.7 to 10.9 s in six runs of the script |
| 15 s, control 5 s after the others | 14.2 s |
| 15 s, all but one of the two stores outside control | 21.9 s |
| 1 s, all but control | 8.6 s |

**Cause.** A stop looks like a jump of all clocks, which the horizon follows once it has lasted 8 s. Control counts those from its first reading of the clocks. Its start, its election and its wait of 10 s for silent stores all come before that.
With no control, the stores count from their own start. Even a short stop then costs that wait, since a stored view has the time of its last revision, and not that of the stop.

**Tried.** Asking for pledges throughout control's wait, since stores begin to count sooner. Stores with fast clocks then [pledged by them](controls-late-return-refuses-writes.md) while control was up.

**Considered.**

- A shorter patience breaks the promise that clocks which are ahead for up to 8 s delay no scheme change. Both promises name the same 8 s, so no time is left for a start.
- Counting while control waits for silent stores would save 8 s in the third case. But those are the seconds in which a late store can still show that the others' disks are old, before any point is placed.
- A router could hold the writes of the last 3 s in place of refusing them. None would be stored sooner.

**Cost of leaving it.** Time alone: the refusals are `scheme_unsure`, and senders repeat them.
