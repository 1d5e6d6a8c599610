# One slow upload held up all other imports

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** While one client sent 5 MB of an import at 1 Mbit/s, every other import's requests of over 8 KiB got a 503.

**Cause.** The [room for decoding JSON](json-bodies-take-memory-that-nobody-grants.md) was taken before a body arrived, and one body could take it all. It also applied to an import's points, which are no JSON and have turns of their own. A listing, too, read a body during its turn.

**Fix.** Points no longer take that room. JSON bodies first arrive in 12 MiB of their own, where each leaves as much free as it takes. A listing gets its turn once its request is whole.

**Tests.** `TestASlowSenderHoldsUpNoOtherRequest`, each case of which fails without the fix, and `TestTheLargestBodiesAreDecodedOneAtATime`.

**Cost.** A JSON body of over 8 KiB is copied once more.

[Several slow senders](slow-senders-took-all-turns-of-imports.md) needed a second fix.
