# Deletes that are done fill the record (open)

**Found by** the tester of what the journal admits, a model.

**How it shows.** After about 10,000 deletes of one meter each, the next gets a 409 until the oldest has expired, which takes years. Nothing is lost or wrong.

**Cause.** Every node's view and every manifest has all the records, so they are limited to 2 MiB.

**Not fixed.** Three ways were worked through on paper, and none was built.

| Way | What stands against it |
|---|---|
| Let done deletes not count | The view and each group's manifests then grow without bound, and a node must fetch a whole view to join |
| Drop their records | A rebuilt or restored group, salvage and the backdated scheme all take their erasures from the record. Erased readings could come back in silence, and the audit trail would end |
| Move them to files that group 1 keeps, as it does the labels | This is the right one. All those readers, routers' imports, the listing and the check of request ids must then read the files, and cope with their loss. Catalogs must drop their erasures too, or their cost still grows |

**Test.** `TestDeletesThatAreDoneLeaveRoomForMore` shows it, and is expected to fail.
