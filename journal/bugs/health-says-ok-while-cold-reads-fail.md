# Health said `ok` while cold reads failed

**Found by** a fault run of the last release, and then traced by the testers of limits and of the operator's tools, both models.

**How it showed.** Every read of a damaged cold object failed for as long as was watched, with no problem in status. So did the reads of a part of the cold store whose disk had failed.

**Cause.** Health heard only its own probes: of the bucket's mark, and the cold store's greeting of its parts, which touches no disk. A read that met damage told nobody, and the scrub takes a month. A chore's failure was only logged, unless it was a refused upload.

**Fix.**

- A read that meets damage names the segment to the group's keeper, which reads it back twice before it marks it. Three such reads are a problem at once, since the keeper may be busy.
- The probe repeats a read that failed for any other reason, and status has `cold_unreadable` until it succeeds. At first that was `cold_store_failing` too, which moved the group's lead to a store that had not tried the object, and so hid the problem.
- The probe asks each part for an object, over the store's own link and with its key.
- Any chore of a store that fails at every attempt for a minute is `work_stuck`.

Damaged labels are noticed when a store of the first group reads them, as its leader does for most reads by label.

**Test.** `cold_health_test.go` in the trials, and `TestAPartThatGreetsAndCannotReadIsAnOutage`.

**Cost.** Each store makes one more request to each part every 5 s.
