# A restore narrowed the gap of a rebuilt group

**Found by** the fixer of backups, by going through each field of the view, a model. It was read in the code, and shown only by a unit test. A rebuilt group's gap also covers meters that have moved to other groups since, and a restored cluster called that time complete.

**Cause.** That reach follows from when the group was rebuilt, which a restored group does not know.

**Fix.** A portrait gives the gap to the groups that took those meters over.

**Test.** `TestARestoredClusterCallsLostAllThatItsSourceDid`. `TestEachFieldOfTheViewIsRestoredOrLeftForAReason` fails when the view gains a field that a restore has not considered.

**Cost.** After a restore, such a gap covers all the meters of those groups for that time.
