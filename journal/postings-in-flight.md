# Late points under slow syncs, and conflicts as a leader fails

## Most late points got a 503 when every sync took 0.6 s

The fault run found it with `-lasting -seed 105`, and a script had 266 of 300 requests refused. Live points were stored.

A group compared and committed one batch at a time, and began each by committing a higher floor whether or not the batch needed one. A point that arrived just after a batch had begun
waited for four commits in turn, and a request has time for about three of that length. The dead store was no cause. It only took away the one quick disk.

| Option | Outcome |
|---|---|
| Raise the floor only when a call needs it | Kept, but not enough: a late point would still wait for two commits where a live one waits for one |
| Compare with the postings that are still on their way, and name the count of postings that they lead to | Unsafe. If a former leader's posting takes the place of the first, the count is the same, and the second takes effect without having been compared with it |
| The same, and let a void posting raise the count by two | Not built. The first posting can also be dropped from the log unapplied, between two terms of one leader |
| **The same, with a digest of all postings in place of the count** | Kept. The rule in Apply is still one test of equality, and the entry has the same bytes |

A batch of nothing but repeats and conflicts makes no posting, yet may rest on one that is on its way. It is answered only once all those have taken effect, and is otherwise compared again.
`model/annex.pml` is unchanged: it has a posting take effect only on the state that it was compared with, which the digest keeps true.

With syncs of 0.9 s the simulator's test went from 200 refusals of 200 to none. The script had none of 300, and the fault run's seed passed at its first run.

## A conflict became a 503 when its leader failed

After an attempt that went unanswered, the router made every refusal retryable. That was on purpose. The old leader's log may lack the first value and hold this line as stored, and a group can be rebuilt from such a log.

| Option | Outcome |
|---|---|
| Let every conflict stand | Not built. It is one line, but a refused line could then be stored by its own request |
| Keep a snapshot from the start of each leadership, and ask that | Not built. A snapshot of the open window is no fixed cut, and it says nothing of a deposed leader that is tried much later |
| **The new leader searches its log for the first value, from the caller's last acknowledgment on** | Kept. Every call already names that acknowledgment, and a leader whose log lacks it refuses the call. So if the first value is older, any log that took the attempt has that value too |

The search runs only for a call that has both an unanswered attempt and a conflict. A conflict is still retryable if the first value is newer than the router's last answer from the group, if the log no longer
reaches back that far, or if the unanswered attempt went to a relay.

## The audit's 503 from one replica

Two of twelve runs at the fleet's size failed so, and their logs are gone. The code explains it: a resting replica replays up to three minutes of its log when it is read, its store waits 30 s for that, and the client repeats a request
for 30 s. So the audit asked just once. It now asks for five minutes. We did not see the failure again, and so have not confirmed this on a running cluster.
