# A register's past energy waits for a dead group of the present

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** Meters move to another group, which dies. Their energy of an earlier day, which that group never held, then takes 8 s. `c330190e` did not wait.

**Cause.** By reading: `nameLaterMeters` lists the meters from the range's end to the horizon, with the query's full patience.

**Test.** `test/known/past-register-energy-waits-for-a-dead-group-of-the-present.py`, which is expected to fail.
