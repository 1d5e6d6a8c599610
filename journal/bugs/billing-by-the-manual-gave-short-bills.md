# Billing by the manual gave estimated or short bills

**Found by** the tester who billed a month by the manual, a model.

**How it showed.** Every bill was `estimated` with no break. Meters that lacked no reading had 720 or 744 kWh for 745.

**Cause.** The page declared the register when the month was cold already, and never gave meters an `_interval`. Its test billed four hot readings.

**Fix.** Kinds are declared right after `init`. The job imports the intervals, names both causes of a mark, and lists the silent meters.

**Test.** `TestAColdMonthIsBilledWholeAsWritten` runs the page's commands on a cold month.

**Cost.** None.
