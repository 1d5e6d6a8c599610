# Which waits of the in-sync rule were needless?

[The rule](in-sync.md) stops a group when a member and most of its witnesses fail together. Pausing the three stores of one group stopped other groups that had a majority, because those stores were their witnesses too.
A new test then lost each zone of five small layouts, and 5 of the 15 cases stopped.

| Wait | Cause | Now |
|---|---|---|
| A zone is lost | Two of three witnesses, or the only one, shared a member's zone | At most one witness is in such a zone. Two are enough, since either may fail |
| A group is lost | Two witnesses and a member made up that group | No two witnesses share such a group, where there is a choice |
| A leader with a hung disk dies in a power cut | It had left itself out of its record, which then proves no follower whole | A leader stays in. It answers no write before its own sync anyway |
| Control moves to new addresses while a member restarts | The witnesses were out of reach, and a leader stopped looking for members | It looks until it can commit |
| Two disks go back to before a change of members | They wait for a member that no longer exists | They still wait, but status names the command |

## What cannot be had

**A zone and a power cut.** Let A, B and C be in three zones, and every other node in A's. If B and C may go on when that zone is lost, they have told nobody else. If B then dies and C returns on an old disk, nothing shows it.
So either the loss of that zone waits, or a power cut that kills B does. We chose the second, since a fourth node would otherwise make a cluster less able to lose a zone. B and C become witnesses too. The model holds for that list.
Two outside nodes in different zones, or one in a zone of its own, give both.

**Replacing dead witnesses from outside.** Control knows that they are dead, but a member on an old disk would still read the old list when they return.

**A store that stopped before control did** was listed here too. [That wait has since gone](restarts-without-control.md).

We looked at the first case again, for a way around it. The cold store could be a further witness, but then the loss of A's zone would wait whenever the bucket is away or lies in that zone. Clocks could show that B and C had no time to go on,
but a clock is no proof. Any rule that lets B and C go on alone leaves the disks of A, C and the fourth node the same in both histories. So this wait stays.
