# A file that was damaged on every store stopped its group for good

**Found by** rerunning an earlier check (a model).

**How it showed.** One block of each log and of the newest run was zeroed. The group neither read nor wrote again. `recover` said that it had its majority.

**Cause.** A replica with a damaged file closes, and waits for a peer to give it. Here none could, and nothing ended the wait.

**Fix.** Such a replica asks the members which of their files are sound (`impasse.go`). Once a majority of the voters, and all that are up, need a file that none has, each stands aside as a copy that no group can go on from.
Control then starts the group again, and salvage gives it all that can be read. Salvage now leaves out a damaged file, and declares its time.

Cutting the file out of the replica's own state was considered and dropped. The catalog, the counts of points and the later entries of the log all name it.

**Test.** `TestAFileThatIsDamagedOnEveryStoreCostsOnlyItsOwnTime`, with and without damage to the logs.

**Cost.** The group's hot points come back through salvage and from the cold store, and their reads say `lost` meanwhile. That is slow for a large group. It needs cluster format 2, for a new call between stores.

## The sound pages of that file

**How it showed.** Salvage gave up a whole block, run or roster at its first damaged page. The first fixer (a model) had left this open.

**Fix.** Salvage now walks the index of each file that it has left out, and offers every page whose checksum holds (`remains.go` in `hot`, `block` and `run`). Copies with damage in different pages make up for each other.

**Tests.** `TestAPageThatIsDamagedOnEveryStoreCostsOnlyItsOwnPoints`, for each kind of file, and `TestTheRemainsOfAFileAreItsSoundPages`.

**A slip.** I first made the page's parser the variable of a loop. Go copies that for each turn, so ids pointed into an old copy and came out wrong. The first test caught it.

**What is left.** The file's whole time stays declared. Pages under a damaged index are not found, which for the index at a file's end is all of them, unless another copy has it sound.
`test/known/damaged-index-costs-a-files-sound-pages.py` shows it.
