# A break was counted in the next row

**Found by** the testers of answers and of a month's billing, a model.

**How it showed.** A fall between 23:45 and 24:00 was listed for that day, and counted in the next day's bill.

**Cause.** It was counted at its step's end, which is the next row's first instant.

**Fix.** It counts at its step's last nanosecond.

**Test.** `TestABreakCountsInTheRangeThatListsIt`.

**Cost.** None.
