# A message with a byte-order mark was lost

**Found by** the tester of troubles reported in public, a model.

**How it showed.** Its first line was refused, and Telegraf confirmed it.

**Cause.** The mark was dropped only at the start of a body.

**Fix.** Any line may have the mark.

**Test.** `TestAnyLineMayHaveAByteOrderMark`.

**Cost.** None.
