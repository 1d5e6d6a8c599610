# One old disk led its group alone

**Found by** the testers of replication and of the proofs, both models.

**How it showed.** A store came back on a disk from when its group had one voter, or from before a rebuilding, while its peers were down. It led at once. Reads were short and said `complete`, and second values were acknowledged.
The same disk of a control that had begun as one node made a second control. That one began a new incarnation, and won: an added field and a retention were undone, or the sound majority stopped as `forked`.

**Cause.** A starting replica asked the other voters of its own log. With none to ask, all had answered. `Inherits` and `Founders` stay in the view, so any older disk could make itself such a log again.
A lone voter's vote for itself also passed by the proof's check of its log.

**Fix.**

- A replica that is, or is about to be, the only voter of its log asks control which members the group has, and needs an answer from each. A disk that repeats an order to inherit or found is just such a replica, so the orders need not be withdrawn.
- Its own vote counts only once its log has reached the proof's.
- A lone member of control has no control to ask. It takes the views of all nodes that answer, and needs those at every address in its `--control`, which is not on its disk. For a member that a recovery gave up, the views of all the other stores will do.
- If a node later shows it members that its log lacks, it stands aside. It neither begins an incarnation nor sends its log to them.

**Tests.** `outgrown_test.go` in the trials, all of which fail without the fix, and new cases in `TestWhatProvesAReplica`. The model has groups that grow from one voter and shrink to one, and fails without each of the first two rules.

**Cost.** A lone voter that restarts waits for control, and for any member that was being added. A survivor of control that is also the only store needs `recover` again after a restart, until its lost peers are replaced or taken out of its `--control`:
its disk is the same as an old copy of it would be, after they have been replaced.

**What is left.** With `--replicas 1` a group still starts on its own word. It bears no old disk anyway, and must start while control is down.
A lone control that is given only its own address cannot know that it grew, if half of the stores of that time answer and no node that it reaches has heard of the growth. [The cold store now tells it](an-old-lone-control-is-told-by-the-cold-store.md), if its stores reach that.
The same holds after a recovery, if the replacements have the lost members' addresses and no store of that time has heard of them.

**Wrong guesses.** We meant to go by the committed membership alone. The model shows that a voter whose peer's removal is only in its log can have been alone too.
