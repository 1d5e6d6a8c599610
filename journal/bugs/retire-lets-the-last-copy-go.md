# `retire` let the disk with the last copy go

**Found by** a tester of the operator's tools (a model).

**How it showed.** Two stores lost power, and their groups were recovered from a stale third, with a known loss. Status advised retiring the two. `retire --wait` said at once that their disks could go, and with those went the missing points.

**Cause.** A retiring store was kept only for the copies that it reported, and a silent one reports none.

**Fix.** A silent store stays `retiring` while any loss is known, and `retire` says why. No record tells which stores may have a loss's points, so the rule covers all. A store that was retired before the loss is marked in the view, and stays so.

**Test.** `TestASilentStoreIsNotRetiredWhileALossMayWaitForItsDisk`.

**Cost.** A dead store cannot be retired until every known loss is mended or accepted. The mark needs cluster format 2.

## Before the loss shows

**Found by** the next tester of those tools (a model).

**How it showed.** The dead stores were retiring already when `recover` ran. Both were called retired at once, and the loss was declared a second later.

**Cause.** With a sound survivor, a gap stands only once an echo or a manifest shows it, which may be never.

**Fix.** A rebuilding marks each silent member's store as `GivenUp`. It stays `retiring` until it is heard, or an operator runs `recover --accept-loss`.

**Test.** `TestAStoreThatWasGivenUpIsNotRetiredBeforeAnyLossShows`.

**Cost.** To retire a dead store after `recover` takes that command, even if no loss is known.

## A store that returns for a moment

**Found by** the tester of that fix (a model).

**How it showed.** The store started once, on its own disk or an empty folder, and died before its copy had been held against its group. It was then called retired, with no loss declared.

**Cause.** Its first report cleared the mark.

**Fix.** The mark names the disk. It goes only when a report from that disk has no copy, and no replica that its group has dropped. Two races could have made such a report, so a node now sends none before its replicas are listed, and lists them before its copies.

**Test.** `TestAStoreThatWasGivenUpIsNotRetiredUntilItsCopiesAreGone`. It does not reach the two races, which I found by reading.

**Cost.** A store that came back on a new disk also needs `recover --accept-loss` once before it can be retired.

## During an upgrade

**Found by** a tester of upgrades (a model). The mark waited for cluster format 2, so with one old store left, `retire` let the last copy go.

**Fix.** It is an optional key, and is now written at once. `TestAStoreIsMarkedAsGivenUpDuringAnUpgradeToo`. A control leader that still runs `0e7b62a` has the old bug, and can drop the mark.
`test/known/old-control-leader-retires-the-last-copy.py` shows that old bug. A dropped mark did not show on real processes: the one old member led for about a second after `recover`, and the store stayed `retiring`. The loss was known by then.
