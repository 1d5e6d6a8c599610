# A throttled export outlived its command, and ignored its patience

**Found by** the tester of the clients, a model.

**How it showed.** With a lake that answered `SlowDown`, files landed over a minute after the command had ended, and `--patience` never ran out.

**Cause.** An upload outwaited throttling for 4 minutes inside one call, with no context and no word to its caller.

**Fix.** An export's upload ends with its job, and reports each refusal as the export's trouble.

**Test.** `TestAThrottledUploadSaysSoAndEndsWithItsContext`.

**Cost.** None.
