# Reads hang when a store dies beside a full one

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A backlog fills one of three stores, and another is killed. A read gets no answer within 20 s, though a stuck group should fail it in 8.

**Cause.** By reading: a leader that cannot commit probably calls each page pending before it fails it, and `calls.attempt` then begins its 8 s again.

**Test.** `test/known/reads-hang-when-a-store-dies-beside-a-full-one.py`, which is expected to fail.
