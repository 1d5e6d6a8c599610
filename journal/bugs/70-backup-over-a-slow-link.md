# A backup over a slow link never ended

**Found by** the second tester of the operator's tools, a model. At 4 Mbit/s the link carried 114 MiB in 240 s, and the bucket kept 0 or 8 MiB of 48.

**Cause.** Each object had 28 s whatever its progress, and six groups shared the link. The cold store had a limit of the same kind, of 92 s.

**Fix.** A transfer gets its time again whenever it has moved, in the client and in the cold store. An upload's last bytes may wait in buffers where their progress cannot be seen, so it also gets the time that they take at 32 KiB/s. The mirror, handovers and a restore's downloads use the same calls.

**Test.** `TestATransferGoesOnForAsLongAsItMoves`, `TestAnUploadThatKeepsMovingIsNotCutOff`.

**Cost.** An upload of 8 MiB to a service that hangs is given up after up to 276 s, where it was 28 s. Small uploads and all reads give up as soon as before. The cold store copies what it serves, where it used `sendfile`.
