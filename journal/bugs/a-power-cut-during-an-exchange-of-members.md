# A power cut during an exchange of members needed an operator

**Found by** the tester of the proofs, a model.

**How it showed.** The leader died in a power cut just as `retire` exchanged a follower. Three sound replicas and all witnesses waited for it.

**Cause.** The record did not name the newcomer yet. The follower that stayed needed it to name a majority of the new voters without itself.

**Fix.** During an exchange, a majority of the former voters proves one of them. That is safe because a leader now ends an exchange only once its record names the newcomer, or no longer names the leaver. It drops the leaver if the newcomer is not in sync within 2 s.
Earlier leaders do not, so the shorter proof waits for cluster format 4.

**Test.** `TestAPowerCutAsMembersAreExchangedNeedsNoOperator`, which fails without the fix. The model holds with the new rule, and loses a committed entry without either half of it.

**Cost.** An exchange lasts a few ticks longer.

**Failed attempt.** We first had the record name the learner before its promotion. But a learner is not sent its promotion until that is committed, so the leader stalled for 0.2 s and dropped it again.
The model at first checked only whom the leader waits for, and lost an entry under a record that was still on its way. The code checks that record too, and now so does the model.
