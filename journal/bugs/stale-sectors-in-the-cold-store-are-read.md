# Stale sectors in the cold store were read

**Found by** the fixer of [the same bug in hot files](stale-sectors-of-a-block-are-read.md), a model.

**How it showed.** On the disk of `wattshed cold-store`, one group's object got the bytes of another's. A read of a cold point had no row, and said `complete`.

**Cause.** A page's checksum covered its offset, but not its object. That server keeps no checksums of its own.

**Fix.** From cluster format 4, each segment has a salt in the catalog, which is part of every checksum of its summaries and raw points. A file of labels, which could give way to an older version, has one too. It comes from the segment's first name, and copies keep it. Only one node writes a segment, so it needs none of a hot file's links.

**Test.** `TestAnObjectWithTheBytesOfAnotherIsDamaged`, `TestLabelsWithTheBytesOfAnEarlierVersionAreDamaged`.

**Cost.** About 18 bytes of the catalog for each segment.

**What is left.** Files from before format 4 had no salt, until [a later fix](stale-sectors-of-an-old-cold-object-are-served.md).
