# Deletes that are done fill the record (open)

**Found by** the tester of what the journal admits, a model.

**How it shows.** After about 10,000 deletes of one meter each, the next gets a 409 until the oldest has expired, which takes years. Nothing is lost or wrong.

**Cause.** Every node's view and every manifest has all the records, so they are limited to 2 MiB.

**Eased, not fixed.** Three ways were worked through on paper.

| Way | What stands against it |
|---|---|
| Let done deletes not count | The view and each group's manifests then grow without bound, and a node must fetch a whole view to join |
| Drop their records | A rebuilt or restored group, salvage and the backdated scheme all take their erasures from the record. Erased readings could come back in silence, and the audit trail would end |
| Move them to files that group 1 keeps, as it does the labels | This is the right one. All those readers, routers' imports, the listing and the check of request ids must then read the files, and cope with their loss. Catalogs must drop their erasures too, or their cost still grows |

**Tried.** With the limit simply at 16 MiB and filled by large deletes, an object in the bucket reached 35 MB, three nearly idle stores took 2.9 cores at a manifest a second, and a backup of 46 KiB took 45 s.

**Built.** A group now stores a long record once, beside the timeline, and its manifests carry the changes. So ids keep their 2 MiB, and the records get 8 MiB of their own.
With 44,000 single deletes, made by a patched build, a router joined in 3 s, a backup took 7 s, and a restore had them all. The stores still took 2 cores, with all of those purging at once.
On four overloaded cores their proofs often passed control's 5 s, and only 6,800 were done after five minutes. The cost still grows with the deletes, and the limit remains.

**Measured.** The report's script times out for another reason: a delete with no end waits 4 s, so its 48 senders need 15 minutes. With an end, 11,000 deletes took 113 s on four busy cores.
Each took 5 ms at first and 16 ms at last. A third of the processor time went into copying and sifting the record for each change. It is now copied once, and only its oldest part is sifted. That was not timed again.

**Test.** `TestFortyThousandCustomersCanBeErasedOneByOne` and `TestManifestsStaySmallAndRestoreAllOfALongRecordOfEdits` cover that. As for the limit, `TestDeletesThatAreDoneLeaveRoomForMore` shows it, and is expected to fail.
