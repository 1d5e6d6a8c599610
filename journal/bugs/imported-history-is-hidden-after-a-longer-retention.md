# Imported history is hidden after a longer retention

**Found by** the tester of a utility's work from end to end, a model.

**It showed** after one group had expired some rows, the cold retention was lengthened, and older history was imported. The fleet's aggregate had none of it, and called its time expired.

**Cause.** Each group has its own bound of expired time. An import checked its own group's, and a read began at the highest of all its groups.

**Fix.** A group whose bound lies within the present retention begins its own pages there, and the others give all that they have. The answer still declares the highest bound. No stored byte changes, so history that was hidden is read again.

**Not taken.** Refusing imports below the highest bound would have left such history hidden, and made every import need every group. Lowering the bound would have hidden that points had expired, so a group that has expired something still refuses older rows.

**Tests.** `TestNoGroupsExpiredTimeHidesAnothersHistory`, `TestTimeThatExpiredEarlyCostsOnlyItsOwnGroupsPoints`.

**Cost.** After such a change, rows before `retained_from` may be short. The answer warns of that.
