# The row after the repeated hour was read an hour early

**Found by** the tester of clients, a model.

**How it showed.** In a file of 00:00, 01:00, 01:00, 02:00 and 03:00 in New York, the row of 02:00 clashed with the second 01:00.

**Cause.** The search for a file that ends its intervals by the old clock did not see the rows within the hour, and so found a step of two hours.

**Fix.** That search is only for a meter with no row within the hour, as its comment already said.

**Test.** `TestRowsWithinTheRepeatedHourShowAMetersStep`, seen failing without the fix.

**Cost.** None.
