# An old disk of a lone control led beside the grown one

**Found by** the fixer of [lone voters](one-old-disk-leads-alone.md), a model, who left it open.

**How it showed.** Control grew from one node to three while the first stores were down. Its first node came back with them on an old disk, beyond a cut, and took orders.

**Cause.** No node that it reached knew of the growth. The cold store was in reach, but held no record of it.

**Fix.** From cluster format 4, stores note in the cold store when control last gained a member. A store whose view has a lone member looks for a later note as it starts, and reports `control_outgrown`.
That control then issues nothing. Control does not look itself, since only stores have the bucket's key.

**A second bug, which the test found.** When the cut healed, the old disk heard the true leader and stood aside. By its view it was all of control, so it rebuilt control by itself, and the sound members stopped as `forked`.
A lone member now takes the view of any unknown member that calls it, and rebuilds nothing until it has.

**Test.** `TestAnOldDiskOfALoneControlWaitsIfTheColdStoreShowsThatItGrew`. Both cases fail without the note, and the first also without the second fix. The script held with the cold store in reach.

**Cost.** Under a lone control, a store lists one prefix as it starts, and every 5 s while control is silent. A cold store that hangs delays its first report by 1 s.
If all disks are put back to before the growth and the bucket is not, an operator has to remove the note.

**What is left, and why it has no fix.** The old side reaches no cold store within that second, or the cluster has none. Its disks, flags and messages are then exactly those of a restart before the growth, with the cold store down.
That restart must go on, since the cold store may be away for any time. Naming all members in `--control` prevents it, which has since [become the rule](../roll-call.md), in place of the note.
