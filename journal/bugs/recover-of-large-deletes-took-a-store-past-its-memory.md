# `recover --take` of large deletes took the only survivor past its memory

**Found by** the tester of edits, a model. With 64 deletes of 1.4 MiB, a store with a limit of 1 GiB passed 1.5 GiB. With 100 and no limit it took 16 GB.

**Cause.** The lost history had shelved the meters of each delete as it went. The record of orders has them all, and a recovery put them into the view at once.

**Fix.** Control reads the record a page at a time, and shelves at once whatever the view has no room for. So it holds one page of meters, also for a listing. Only the reading that is sealed stores the volumes.

With the memory mended, the recovery outlasted one attempt of its call. The router's repeat waited behind it, found control at work, and failed the command with a 409 although it had succeeded. Calling such a repeat stale made it succeed, but it then said that no order had been taken. It now gets the first attempt's answer. That goes by the router's call and not by the ticket, so that a request which arrives again much later recovers nothing.

**Test.** `TestTakenDeletesBringNoMoreMetersIntoTheViewThanItsLimit`, `TestARepeatedAttemptAtARecoveryGetsTheFirstOnesAnswer`.

**Cost.** A listing gives only the number of a shelved delete's meters. Each MiB of them adds about 0.3 s to a recovery.
