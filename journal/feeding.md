# Who feeds a follower that lags, and how fast?

## The problem

A zone's return made the other stores refuse writes, and [three attempts](return-after-a-short-cut.md) had not cured it. A follower that lagged got twice its group's new entries, as live work.

Counting shows why no such factor can work. Of three stores, each leads two groups and sends four streams of entries. During a cut the survivors lead three and send three. At the return they send six just to keep pace, and still lead three.
So a survivor with less to spare than three streams can never bring all three followers up to date. In a profile of the return, sending took a third of a survivor's own time, and interrupts about as much as its whole process.

## Options

| Option | Outcome |
|---|---|
| The other follower feeds | Not built. With three stores it is as busy as the leader |
| Copy files in place of the log | Not built. It makes the backlog cheaper, but the stream of new entries is what binds. The group would also lack its third copy until a checkpoint |
| A smaller factor, or turns | Built earlier. Each group still cost at least a stream, or waited in no useful order |
| **One task feeds one group at a time, from spare time, and first those that the follower is to lead** | Chosen. Each lead that goes back frees more than its stream takes |

A follower that lacks over 1 MB gets nothing as live work, unless its group needs it for a majority. Feeding is a job of the class for catching up. It is due after a minute, or 15 s for one that is to lead, and its share then grows.
Chunks of files are such jobs too, so the copies' floors and their back-off are gone. The log is now read without the replica's lock.

## Each step

These are single runs. The real ones have three one-core stores at 1 M points/s, and give the longest write after the return. The simulated ones have six stores and 75 routers at the rate of `next.plan`, and give the longest wait after the return on three seeds.

| Step | Real, s | Simulated, s |
|---|--:|--:|
| Before | 1.18 | |
| One task, which sends whenever no live work is ready | 0.53 | |
| One group for each peer at a time, in a window of 512 kB | 0.72 | 8.1, 12.5 and a collapse |
| The returning store is fed for no other group until it leads | 0.81 | 0.6 and 0.8, on two seeds |
| Sending pays with time that was really spare | 0.62 | |
| Being cut off earns no probation, and an heir counts the lead's cost | 0.86 | 1.0, 0.4, 1.8 |
| A busy store that leads is fed only as fast as its spare time allows | 0.54 | 0.36, 0.30, 0.37 |

The real runs differ by less than their noise. The router's door came in after the fourth row. That row's simulated gain may be chance, since the probation below kept its rule from acting.
Three later real runs gave 0.82, 0.59 and 0.37 s, with survivors 68 to 76% busy during the cut, before interrupts. None refused a write.

**The simulated gain did not last.** On the final code, five seeds had no storm, and a sixth ran out of time. The longest waits were 1.2 to 2.7 s at the cut, and 0.6 to 2.2 s after the return. Three seeds refused a few writes. The cause is not traced.

## Wrong guesses

- **A vacant core is not a spare one.** Most of a byte's cost comes later, in the kernel. Sending at each vacant moment left the survivors no idle time, and reads waited 0.4 s. Sending now pays 3 ms of counted spare time for each megabyte, which leaves some whatever a byte costs.
- **Paying from the last 0.1 s swung** between all and nothing. It goes by half a second.
- **The leads came back after 16 s in every run,** and we blamed the replay. The leader that had been cut off was on probation for 30 s, as if it had failed.
- **The sender is not always what binds.** Once it led again, the returning store was flooded by its other groups, since taking entries is live work for it.

## What it costs

A store that is full sends copies at about 9 MB/s, or 17 for a repair, until they are overdue. The old floor was 20 to 60. A full store also took a repair at only 16 MB/s in all, which is now 34, as much as two full senders give. A group that is not to be led by the returning store waits for its third copy for up to a minute longer.
