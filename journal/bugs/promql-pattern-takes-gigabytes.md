# One PromQL pattern took gigabytes

**Found by** the tester of the clients (a model).

**How it showed.** Three letter classes followed by 50,000 letters took a router to 3 GiB, and a store to 500 MiB.

**Cause.** A pattern is expanded into the ids that it can match. Their number had a bound, and their length had none.

**Fix.** A stem stops growing once it is too long for an id.

**Test.** `TestAPatternIsNotExpandedIntoIdsThatAreTooLong`.
