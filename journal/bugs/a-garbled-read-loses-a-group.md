# One garbled read made a restore go without a group

**Found by** the tester of the fixes to restores, a model. Its script was lost, so only the test has shown it again.

**How it showed.** A manifest or a record was sound in the bucket, and one read of it was garbled. `restore` took that for damage, and formed a cluster that lacks a group for good.

**Cause.** A failed checksum of one read was final.

**Fix.** Manifests, records, loans and volumes are read a second time before they count as damaged.

**Test.** `TestOneGarbledReadCostsARestoreNothing`, which fails without the fix.

**Cost.** A damaged one is read twice.
