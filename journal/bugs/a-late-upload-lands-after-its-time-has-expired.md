# An unanswered upload brought erased values back once their time had expired

**Found by** the simulator, with seed 11004100208 at `37932b25`: a file still had a value after its delete was `done`.

**Cause.** A blank keeps a name from a late upload. A sweep freed it as soon as its time expired, however young the upload was, and deleted an expired object with no blank at all. That takes an upload within 15 minutes of its expiry: a short retention, a shortened one, or an import of old time. No read was wrong, and a later sweep would have removed the object.

**Fix.** A name is freed only when its time has expired and its upload is over 40 minutes old, by the same count as for uploads that were answered. Keeping blanks for 40 minutes after their time would need no such count, but a shorter retention expires months at once.

**Cost.** A new leader cannot tell the age of an object, so for 40 minutes each expired object costs it one more request.

**Test.** `TestANameStaysTakenIfItsTimeExpiresSoonAfterItsUpload`, which also demands that the blank and its flag go in the end. Two trials that demanded no blank after 10 minutes now demand that the upload is still refused then.
Two scenarios that wait for expired data to go now pass over blanks, which hold none.
