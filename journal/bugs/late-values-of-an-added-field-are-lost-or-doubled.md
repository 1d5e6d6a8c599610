# Late values of an added field are lost or doubled

**Found by** the tester of the path of a point, a model.

**It showed** when two backlogs of the same points overlapped after `--add-fields`. Values vanished, or points came twice and the group refused every merge.

**Cause.** A comparison took its width from the snapshot and its batch, and not from the postings still in the log.

**Fix.** It counts those too. A merge carries an overlooked value into the later row, and states how many doubles it removed. At format 4 each group searches its annexes once, and merges those that are affected. Status has `work_stuck` while the catalog keeps refusing a merge or a handover. A value that an earlier release has merged away or made cold is gone, and must be sent again.

**Tests.** `TestANarrowBatchKeepsTheFieldsOfWiderPostingsAhead`, and those in `internal/storage/hot/late_overlooked_test.go`.

The trials now catch it as a planted bug: 4 of 30 even seeds failed with it. Their late bursts had missed it, since a leader holds late points back for 0.1 s while a posting is under way, and the simulated disks were quicker.
A burst now mostly stalls the disks for 0.3 s, and is read at once. Often only its first request has the new fields. Narrower requests and reads alone caught nothing in 30 seeds.

**On the release.** A group that `c330190e` had jammed was upgraded node by node. It showed `work_stuck` until the format rose, and then took late points, counted each once and had both fields on all replicas.

Carrying a value over does not wait for format 4, since a merge without it would destroy the value. The file and the edit are those of format 3. With a new leader and old followers, all three replicas came to the same rows. A leader of `c330190e` that merges first still loses the value.

**Cost.** One read of a group's annexes. A mended annex may span periods, and so stay longer.
