# The end of the repeated hour was stored an hour late

**Found by** the tester of the clients, a model.

**How it showed.** Rows stamped at their periods' ends had one value an hour late in autumn.

**Cause.** A time that could be parsed was taken with no look at the other cells or rows.

**Fix.** That time is refused where the rows go back into the repeated hour. Refusing it after every unclear hour was tried first, and cost rows that are read rightly.

**Test.** `TestTheEndOfTheRepeatedHourIsInDoubtWithIt`.

**Cost.** None.
