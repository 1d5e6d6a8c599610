# Once a scheme was folded, plain listings needed control, and a repeated request got another answer

**Found by** the tester of control and clocks, and the review of the last changes. Both were models.

**The listings.** `wattshed partitions` and `schemes --last N` asked for all of time, and filtered afterwards. Only control has the folded part.
The first now asks for the far future, which only open partitions reach. The second passes `last` on, and a node that holds that many schemes answers alone.

**The repeat.** Control looked for a `request_id` only in the view. The repeat of a folded scheme's request always names a partition that is folded too, so control now searches its archive for such a request, and for no other.

**Test.** `TestOldSchemesLeaveMemoryButNotTheRecord` checks all three on real processes, and fails without the fixes.

**What is left.** An id of a folded scheme that is used again for other changes is not refused. A control that was recovered has no archive, and answers the repeat with a 409.
`test/known/request-id-of-a-folded-scheme-is-forgotten.py` shows both.

**Tried.** A build that searches the archive for every request refused the reused id in that script, and still answered the repeat with a 409. It was not kept: every request has an id, so each change would read the whole archive, and one unreadable volume would fail it.
The repeat needs the ids to outlive control's disks, and the stores hold only the folded map. That is a change of format.
