# A full store takes its last byte when a peer dies

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A backlog fills one of three stores, and its groups go on without it. Another is killed. The first then uses up its reserve, and status says `control_unreachable`.

**Cause.** By reading: with a peer away, the full store's copies are no longer `Optional`, so each passes for a small one. Its log takes the rest.

**Test.** `test/known/full-store-takes-its-last-byte-when-a-peer-dies.py`, which is expected to fail.
