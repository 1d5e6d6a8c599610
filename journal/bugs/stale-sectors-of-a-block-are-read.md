# Stale sectors of a block were read until the scrub

**Found by** the fixer of [the same bug in small files](a-stale-sector-passes-for-an-annex.md), a model.

**How it showed.** A leader's block got the bytes of another. Its complete answers had the other's rows.

**Cause.** A page's checksum covered its offset, but not its file.

**Fix.** Whatever points to a page now has its checksum, up to the file's end. That end holds the state of the file's hash, so opening it proves it against the name that the catalog or the checkpoint has, with no further read.
Blocks, annexes, runs, rosters, dictionaries and histories have such [links](../../docs/formats/blocks.md#links) from cluster format 4.

**Designs that were dropped.** A salt from the file's label is the same in every group, and in a span that is sealed again. A random one would make replicas write different files. A checksum of the end in the catalog would change that and every checkpoint too.

**Tests.** `TestEveryPageOfALinkedFileIsTiedToItsName`, `TestALinkedFileOpensOnlyUnderItsOwnName`, and the reads in `late_stale_test.go`.

**Cost.** 80 bytes a file and 4 a page, which is 0.1% of a large block. A run's index takes those 4 in memory too. A file is hashed twice as it is written.

**What is left.** Files from before format 4 rely on the scrub until they are merged or go cold. Salvage, for a file of which no sound copy is left, finds pages by their own checksums.
