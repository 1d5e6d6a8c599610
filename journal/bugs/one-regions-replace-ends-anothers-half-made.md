# One region's replace ended another's half made

**Found by** a tester of edits, a model.

**How it showed.** North's editor had sent half of a correction when South's, who cannot even list that edit, corrected one reading. North's command failed, and left old and new values side by side.

**Cause.** Summaries keep no versions, so only one replace runs at a time, and the newer one always won. That rule is for a command that is run again after a crash, and dates from when only an admin could edit.

**Fix.** Control answers a replace with a 503 while another token's is getting calls, and the client asks again. A token still ends its own at once. One that has had no call for 3 minutes gives way, so a crashed command does not hold others up for the hour after which it fails.
The timer decides only who waits. Either way, one replace runs at a time.

| Other options, on paper | Why not |
|---|---|
| Let replaces of distinct prefixes run together | A catalog keeps one number for the last replace, and segments span prefixes. It needs a new format of both |
| Have the ended command begin again | Two commands would end each other in turn |

**Test.** `TestAReplaceWaitsForAnotherTokensWhileThatGetsCalls`.

**Cost.** Behind a replace that runs for longer than `--retry-for`, the command stops with that cause and has changed nothing. To get past one that never ends, revoke its token. A cluster with no tokens behaves as before.
