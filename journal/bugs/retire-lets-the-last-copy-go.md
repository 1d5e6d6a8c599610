# `retire` let the disk with the last copy go

**Found by** a tester of the operator's tools (a model).

**How it showed.** Two stores lost power, and their groups were recovered from a stale third, with a known loss. Status advised retiring the two. `retire --wait` said at once that their disks could go, and with those went the missing points.

**Cause.** A retiring store was kept only for the copies that it reported, and a silent one reports none.

**Fix.** A silent store stays `retiring` while any loss is known, and `retire` says why. No record tells which stores may have a loss's points, so the rule covers all. A store that was retired before the loss is marked in the view, and stays so.

**Test.** `TestASilentStoreIsNotRetiredWhileALossMayWaitForItsDisk`.

**Cost.** A dead store cannot be retired until every known loss is mended or accepted. The mark needs cluster format 2.
