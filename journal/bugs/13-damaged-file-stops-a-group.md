# A file that was damaged on every store stopped its group for good

**Found by** rerunning an earlier check (a model).

**How it showed.** One block of each log and of the newest run was zeroed. The group neither read nor wrote again. `recover` said that it had its majority.

**Cause.** A replica with a damaged file closes, and waits for a peer to give it. Here none could, and nothing ended the wait.

**Fix.** Such a replica asks the members which of their files are sound (`impasse.go`). Once a majority of the voters, and all that are up, need a file that none has, each stands aside as a copy that no group can go on from.
Control then starts the group again, and salvage gives it all that can be read. Salvage now leaves out a damaged file, and declares its time.

Cutting the file out of the replica's own state was considered and dropped. The catalog, the counts of points and the later entries of the log all name it.

**Test.** `TestAFileThatIsDamagedOnEveryStoreCostsOnlyItsOwnTime`, with and without damage to the logs.

**Cost.** The group's hot points come back through salvage and from the cold store, and their reads say `lost` meanwhile. That is slow for a large group. It needs cluster format 2, for a new call between stores.

**What is left.** The pages that follow the damage in that file are not salvaged, though they may be sound. They stay in the copies, and declared.
`test/known/sound-pages-after-damage-on-every-store-are-not-served.py` shows it.
