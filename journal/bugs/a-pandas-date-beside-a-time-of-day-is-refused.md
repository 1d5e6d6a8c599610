# A pandas date beside a time of day was refused

**Found by** the tester of troubles reported in public, a model.

**How it showed.** The import stopped at dates that ended in a midnight.

**Cause.** The reader assumed the commonest form.

**Fix.** A date loses its midnight before it is joined to the time.

**Test.** Cases in the tests of times.

**Cost.** None.
