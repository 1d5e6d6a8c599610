# Typed entries, and recovery in its own package

**Problem.** Apply, salvage and the list of refusals each took an entry's bytes apart in their own way. Salvage skipped a kind that it did not know, so the first
new kind with points in it would have been dropped from a copy that was then called whole. `cluster.Gap` was a known loss, a loss of strayed points, a settled tail or a notice, by values
such as `ID: 2` and `Needed: -1`. Salvage shared the fields of the write path.

## Making every reader handle every kind

| Option | Verdict |
|---|---|
| A byte and the `exhaustive` linter | Each reader still parses the body, and a `default` silences the check |
| A sealed interface and a linter for type switches | It reads best, but the check runs only in CI |
| A `Handler` with a method for each kind | Chosen. A new kind does not compile until apply and salvage both say what they do with it |

A write still reaches the log with no copy, since `PointsInPlace` overwrites the end of the call's header.

What should salvage do with an entry that it cannot read? Failing would keep the later, sound entries of that copy out for good, and skipping is the old fault. It goes on, and leaves all of hot
time over, so the copy stays and the loss is declared.

## Showing that a move changes nothing

The simulator's fingerprint hashes every step and every frame. 72 seeds, of every kind of trial, kept theirs through the entries and through the move of recovery.

The parts of `Gap` got their own fields in a report, which changes its bytes. So the old layout was patched back in for the comparison. Our first run still differed in 41 seeds, and we suspected
control's order of work. The cause was that founders of control exchange a replica's report as JSON, where the new fields showed.

A merge then dropped one line of that commit, by which a store reports a settled tail, and the comparison had been made before the merge. It was on main for two minutes. Later we landed the search for pages
after running only its own tests, and broke one that needed a damaged index to lose points. Run the comparison, and the whole simulator, on the commit that is landed.
