# One rotten byte on MinIO stopped every backup

**Found by** the tester of backups (a model).

**How it showed.** With one flipped bit in a cold segment on MinIO, every backup failed while health was ok, and `check-cold --deep` gave up. A rotten manifest or block in a backup failed or stalled its restore.

**Cause.** MinIO checks each MiB of an object as it sends it, after the head of its answer, and breaks off at a rotten one. The client took that for a broken connection, which is never damage, so everything tried again for ever.

**Fix.** When the last attempt of a read is cut too, the client asks for just the byte at which it ended. The object is damaged only if 13 such requests in a row are accepted and give nothing, while the like request for another object succeeds each time in between. It then gives the error of an object that is too short, so no caller changed.

That every attempt ends at the same byte would not be enough: a proxy that cuts long bodies does the same. Such a proxy passes the single byte. One that cuts all bodies, a flaky link and a restart also fail the other object.

**Tests.** `TestAnObjectThatRotsOnMinIOIsDamaged` and `TestOnlyAnswersThatBreakOffAtOneByteOfOneObjectAreDamage`. Both fail without the fix.

**Cost.** A read of a rotten object makes about 26 more requests and one listing. A read that is cut four times for another reason makes at least one more request.

**Limits.**
- If the bucket's first 16 objects are all rotten, or a proxy turns the cut into an error of its own, the read still fails as an outage.
- A cache that fetches whole objects and can never finish one would look like rot. A segment's mark goes when it reads back.
- A rotten hot block in a backup still holds up its restore, as a corrupt one does on any service: `restore` now names it and asks for a sound copy. The tester's script wants the rest restored at once, as for a missing block, so that case of it still fails. Removing the object and restoring on empty nodes gives that.
  An object that the cold store damages is outside the promises, and [the manual](../../docs/backup.md) has that cure.

**One answer of a proxy passed for damage** (a lead of a tester of this fix, a model). The test for rot needs 13 answers, and was sound. But any answer that was shorter than the range counted as an object that ends too soon: a proxy's own page, or part of a body with a length to match.
Now a second answer must say the same, and one whose `Content-Range` promises all the bytes is a broken connection. `TestAnAnswerThatAProxyHasShortenedIsNoDamage` fails without either. A read of a short or empty object costs one more request.
