# A lost delete erases later late writes

**Found by** a tester of the fixes to recovery, a model. It is open, and a regression of [an earlier fix](a-lost-delete-fails-after-newer-edits.md): `c330190e` never carried out such a delete.

**How it shows.** `recover` of control loses a delete of a meter's past. Late readings of that time are then acknowledged. A node that knew the delete returns, and they are erased with the rest. Status does not say so.

**Cause.** A delete closes its range, so those writes would have been refused had control known of it. Taking it back erases the whole range. Only imports and replaces leave a record that could hold it up.

**No code was tried.** Listing every delete as failed once the loss is accepted would keep those readings, but not the ones that were written during the wait before. It would also undo that fix. The fix stays, since without it every such recovery serves erased readings for good, while this bug needs a write into the erased range too.
A whole fix would erase only the rows that were posted before the recovery. Hot annexes have such dates, and summaries do not.

**Test.** `test/fixed/lost-delete-erases-later-acknowledged-late-writes.py`, which holds since [the record of orders](../record-of-orders.md).
