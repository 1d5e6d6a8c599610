# A copy with a hole closed the gaps of the copies that held what it lacked

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** One bit was flipped in each of three logs. 2,000 acknowledged values were gone, reads were complete, health was ok, and all three copies were removed.

**Cause.** A copy counted as held once what was left of its log had been salvaged. It then vouched for its history up to its last entry, past its hole, and so closed the others' gaps. A closed gap releases its copy.
A copy's gap also named only the last entry that it knew to be committed, so a shorter copy could close it.

**Fix.** Salvage records how far it came with no hole. A copy is held, and closes gaps that an entry shows, only if that is its end. Otherwise its own gap stands until a whole history closes it, or an operator.
A copy's gap always names its last entry. Most holes are now filled first: see [07](07-refused-values-replace-acknowledged.md).

**Test.** `TestACopyWithAHoleClosesNoGapButThatOfTheRebuilding`.

**Cost.** A hole that no copy can fill keeps its span declared.
