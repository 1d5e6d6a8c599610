# A hung cold store refused hot reads, uploads fill its link, and a handover starts over

**Found by** the testers of the operator's tools and of years of data (models). **Partly open.**

**Hot reads.** A router counted a group as silent when only its cold pages hung, and then sent none of the hot reads that would have ended the silence. It now keeps the two apart. `TestReadsThatWaitForTheColdStoreHoldUpNoHotOnes` shows it.

**Uploads: open.** Behind a queue of over 4 s the probe calls the cold store hung. Trusting the uploads' progress would not help, since a read needs several round trips within 8 s. It takes pacing of uploads by the delay that the probe sees, which was not tried.

**Handovers: open.** Each leader has an intent and a name of its own, so an upload cannot resume. It costs only time, and was not tried.

**Tests.** The two scripts in `test/known/` are expected to fail.
