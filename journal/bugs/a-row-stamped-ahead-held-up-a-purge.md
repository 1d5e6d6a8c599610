# A row that was stamped ahead held up a purge

**Found by** the fixer of the feed, a model.

**How it showed.** One imported row was an hour ahead. A delete of another meter's late reading said `purging` until that hour was cold. After wrong clocks that could be a year.

**Cause.** Erased late values went only with their annex, and an annex stays until its own timestamps and those of all earlier annexes are cold.

**Fix.** Once an annex has outlasted an erasure by a period, the leader writes it again with zeros for the hidden cold values, and its copy in the bucket is replaced. The rows stay, so its times and counts do too.

**Rejected.** Letting annexes go out of order does not help if one file has both rows.

**Test.** `TestARowThatIsStampedAheadHoldsUpNoPurge`, which searches every disk and object.

**Cost.** Such annexes are rewritten at most once for each handover. Other groups rewrite nothing.
