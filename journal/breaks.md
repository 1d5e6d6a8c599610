# Breaks: one rule, and declared facts in place of guesses

## The problem

The [earlier rule](register-rule.md) guessed what each fall of a register meant: a false reading, a reset, a wrap, a session's end or a new meter. Each fix added a guess, until the manual needed 380 words for it.
Of the 22,000 troubled meters of `fleet_test.go`, 1,158 still had a wrong step with no mark. Sound meters were wrong too: one that updates hourly was billed 3.2 kWh for 13.3, and a depot 360 for 1,260.
Summaries kept the rule's verdicts, so no fix reached cold time, and a kind could never change.

Now a step is sound or a break, all near a break is marked, and an operator settles it. That left three things to design.

## The estimate

It must be local, so that adjacent ranges add up, and summaries must give the same as readings. "The rise between the two ends of a marked stretch" is neither: a stretch of chained breaks has no bound. It was not built.
These are the MWh by which the 22,000 totals miss. The earlier rule missed by 28, and the goal was 100. No step was wrong with no mark in any row.

| Estimate, each on top of the one before | MWh | Where |
|---|--:|---|
| A break adds nothing, and zeros are skipped (the prototype) | 624 | |
| The rise across a **detour** counts: from a break to a step that jumps back, by over twice what was counted meanwhile | 2,119 | 1,963 from new meters that rest at 0 for weeks. By then, a wrap across the zeros is sound |
| The jump must also be over the rise across, and of two overlapping detours the shorter wins | 936 | Where false zeros are dense, the true readings between them are the shorter "detour" |
| A detour does not end at 0, and one whose ends are equal loses | 172 | 47 from a new meter that catches up with the old one, across false zeros |
| Four times what was counted, not twice | 119 | 52 from wraps beside false zeros |
| A detour does not begin from 0 either | **90** | 47 are exchanges that pass for wide wraps, which the rule says to count |

"The shorter wins" was added for another reason. Pairing breaks in order of time has a parity: a range whose context begins within a glitch paired each return with the next fall, and gave a meter 13% of its energy.

Summaries hide the steps between their ends. So a row ends beside any step that is over `slack` and twice its neighbour, or leaves 0, and a lesser step ends a detour only next to its break. Hot and cold estimates are then equal on all 22,000.

## What summaries keep

The four ends of a flow stay, so that a program of format 4 reads what is written beside it. A row ends at every step that is not plain, and from format 5 it also keeps its kind, its largest step, its shortest gap and how long it stood still.
On the steady fleets of `tools/energycost.py` the files grew by 0.1%. Uneven loads will cost more, and that was not measured. A register that breaks all the time has a row for each reading, and its tile loses its hours.

Older flows do not say which kind made them, and a `power` read as a `power_end` would be wrong with no sign. So settings keep each field's first kind.
The shortest gap was first kept in whole seconds. That is 0 at ten readings a second, which ended a row at every third. It now keeps one digit.

## How far to read

A range in the middle of a false spell has no sign of it. The spell ends within a day, so a query reads a day ahead, and 96 readings back. Only a meter that has a break there is read two days each way.
A store keeps the readings of a meter as links: single steps near a break or an end, and one link for each row elsewhere. It books what lies deep in a run, so a meter with a break every ten readings stays under 8 MiB.

96 readings are 24 minutes of one fleet and a day of another. With a fixed 30 minutes, every 15-minute meter went through the router's search, and a hot hour of 4,000 took 689 ms against 23. A query now samples eight meters to choose, and it takes 60.
Reading a `hold` beyond both ends of a power's range, to find gaps for the warning, added a day's slab to each cold day: 183 ms against 118. Now only a meter that leaves an end uncovered is followed further, until one gap is found.

These are milliseconds from `tools/energycost.py`, in three alternating runs on four cores, built without the profile. A feeder has 100 meters.

| Register | `c330190e`, feeder | Now | `c330190e`, fleet | Now |
|---|--:|--:|--:|--:|
| 400 meters every 15 s: the last hours | 3.8 to 5.2 | 4.7 to 6.5 | 14 to 16 | 15 to 17 |
| An hour, two days ago | 3.6 to 4.3 | **22 to 25** | 12 to 14 | **66 to 73** |
| A hot day | 18 to 22 | **28 to 36** | 62 to 66 | **112 to 117** |
| A cold day | 15 to 18 | 13 | 72 to 92 | 24 to 29 |
| 4,000 every 15 minutes: the last hours | 1.5 to 2.0 | **3.6 to 4.4** | 11 to 15 | **32 to 36** |
| An hour, two days ago | 1.6 to 2.0 | **5.3 to 6.5** | 13 | **46 to 54** |
| A hot day | 2.1 to 2.2 | **5.6 to 7.3** | 28 to 31 | **72 to 83** |
| A cold day | 10 to 11 | **26 to 29** | 148 to 177 | **303 to 352** |
| 27 cold days | 51 to 58 | **86 to 102** | 1,112 to 1,250 | **1,409 to 1,659** |

**The goal of being no slower is missed.** A hot fleet's power is within the old range. Its cold month takes 983 to 1,076 ms against 798 to 884, and the 400 meters' cold day 33 to 41 against 27 to 30.
In profiles, 55 to 83% of a store's time goes to reading the tiers. Leaving out the search for silent meters, which was the first suspect, changed nothing that could be told from the noise.
What would remove the cost is not built: each block could list the meters that have a fall or a steep step, so that the day ahead need not be decoded.

### A second attempt

The [next rule](#a-sound-step-that-undoes-a-fall) needs the day before a range too. That made the 400 meters' last hours 22 ms for a feeder and 78 for the fleet, and their hour 41 and 128.

| Change | The fleet's query, ms, in one run each |
|---|---|
| Annexes, which hold the tool's imported readings, are read as integers like blocks | The 400 meters' hour: 128 to 79 |
| Cold rows that show all their readings go to the rule as one column, and a value that is a row's least, greatest and sum is converted once | The 4,000 meters' cold day: 431 to 281 |
| The same for a single such row between others, which was taken back | The 400 meters' cold day: 89 to 111 |

These are milliseconds in three alternating runs on two cores, before that last change was taken back.

| Register | `c330190e`, feeder | Now | `c330190e`, fleet | Now |
|---|--:|--:|--:|--:|
| 400 meters every 15 s: the last hours | 5.1 to 5.5 | 11 to 12 | 15 to 19 | 40 to 46 |
| An hour, two days ago | 3.7 to 4.8 | 25 to 26 | 14 to 17 | 77 to 86 |
| A hot day | 18 to 27 | 31 to 33 | 73 to 99 | 108 to 124 |
| A cold day | 20 to 35 | 41 to 43 | 99 to 135 | 112 to 124 |
| 4,000 every 15 minutes: the last hours | 1.8 to 2.9 | 2.4 to 2.7 | 18 to 23 | 26 to 29 |
| An hour, two days ago | 2.0 to 3.0 | 4.9 to 5.0 | 22 to 26 | 47 to 51 |
| A hot day | 2.5 to 4.3 | 5.6 to 6.1 | 41 to 55 | 82 to 85 |
| A cold day | 9 to 14 | 20 to 22 | 133 to 188 | 298 to 310 |
| 27 cold days | 79 to 104 | 203 to 216 | 1,396 to 2,103 | 2,697 to 3,205 |

The last row's readings begin just a day before its range, so the router searches further for every meter.

The list of falls for each block was not built, because it does not remove the cost.

- The step from one file to the next is in neither list. Judging it takes each meter's first and last reading in each file, and finding those is half the cost of reading it all.
- A merge copies chunks unread, and late points lie in annexes that overlap the blocks. Neither can keep a list true without reading.
- The guard needs the number of readings too, and a meter that reports every 15 minutes has only a few in each block.

A store could remember which meters it has found sound. That would help a dashboard and flatter this tool, which repeats its questions, but not a bill, and a late point would have to undo it. **The goal stays missed for totals:** see [the benchmarks](../docs/benchmarks.md#energy).

### A third attempt

Profiles of a fleet's cold time showed two costs that the rule does not need. These are single runs of the fleet of 4,000, in ms, on two cores.

| Change | A cold day | 27 cold days |
|---|--:|--:|
| Before | 366 | 3,442 |
| A chunk whose rows have one reading each gives a column of them, and no flows. A power gains too | 219 | 2,772 |
| A run with no break is counted up to the guard and 26 hours from its ends. It had kept 768 steps and four days at each end for the router | 208 | 1,526 |

The first version took a row with no value for one with a single reading, through the precedence of `^` and `|`. Two tests of meters that lack a field found that.

These are three alternating runs on two cores of a busy machine, built without the profile.

| Register | `c330190e`, feeder | `f77ef1f8` | `c330190e`, fleet | `f77ef1f8` |
|---|--:|--:|--:|--:|
| 400 meters every 15 s: the last hours | 4.5 to 5.6 | **18 to 21** | 17 to 19 | **58 to 65** |
| An hour, two days ago | 4.2 to 5.0 | **29 to 40** | 16 to 19 | **87 to 129** |
| A hot day | 24 to 27 | **36 to 54** | 91 to 101 | **118 to 162** |
| A cold day | 31 to 42 | **37 to 77** | 110 to 125 | 98 to 182 |
| 4,000 every 15 minutes: the last hours | 2.4 to 2.7 | 2.6 to 3.1 | 19 to 25 | **34 to 38** |
| An hour, two days ago | 2.1 to 3.0 | **5.9 to 7.0** | 23 to 27 | **60 to 62** |
| A hot day | 2.9 to 4.3 | **7.0 to 8.9** | 43 to 58 | **97 to 109** |
| A cold day | 9 to 15 | **26 to 31** | 151 to 206 | **216 to 267** |
| 27 cold days | 86 to 103 | **192 to 252** | 2,079 to 2,744 | 1,347 to 2,143 |

The power of the 4,000 now takes 78 to 90 ms for a cold day against 133 to 156, and 625 to 868 for the month against 1,513 to 1,923. That of the 400 takes 82 to 118 for a cold day, against 68 to 89.

**The goal stays missed.** Two things bind, and both come from answers that `c330190e` got wrong.

- An hour's answer depends on 53 hours of readings. Each costs about 19 ns, of which three fifths are reading and decoding. Only an index of falls would remove that, with the troubles above.
- The search for silent meters lists the chosen ones twice, which is 3 to 35% of a past range's time. For a feeder it also makes three calls in turn of one. Where labels choose the meters, the first listing could name those that it has not heard, and mostly spare the second. That might give a sixth, and was not built.

### A fourth attempt

Two costs went. A router that asked often [waited 15 ms for control](interfaces.md#a-router-that-was-its-own-crowd), which only format 6 had brought to energy.
And a feeder's meters were listed three times, for silent totals and for absent meters. The first listing now names the labelled meters that it has not heard, and the other two cover only those. By itself that took a feeder's cold day from 26 ms to 13, and its hot hour from 4.3 to 2.9.

These are three alternating runs on three cores of a busy machine, built without the profile.

| Register | Feeder: `c330190e` | `8f602b28` | `20ff74d1` | Fleet: `c330190e` | `8f602b28` | `20ff74d1` |
|---|--:|--:|--:|--:|--:|--:|
| 400 meters every 15 s: the last hours | 3.0 to 3.3 | 10 to 12 | 9.7 to 12 | 8.7 to 10 | 30 to 36 | 29 to 31 |
| An hour, two days ago | 2.0 to 3.0 | 17 to 18 | 16 to 17 | 8.9 to 10 | 57 to 63 | 53 to 57 |
| A hot day | 11 to 15 | 25 to 30 | 23 to 24 | 41 to 56 | 83 to 107 | 68 to 79 |
| A cold day | 13 to 20 | 42 to 51 | 30 to 32 | 51 to 64 | 83 to 97 | 88 to 92 |
| 4,000 every 15 minutes: the last hours | 1.3 to 2.0 | 2.5 to 3.1 | 2.3 to 3.1 | 12 | 19 to 20 | 20 to 22 |
| An hour, two days ago | 1.7 to 2.0 | 4.9 to 5.1 | 2.4 to 4.3 | 14 to 15 | 32 to 34 | 34 to 37 |
| A hot day | 2.0 to 2.8 | 5.6 to 6.7 | 3.6 to 3.9 | 25 to 30 | 56 | 56 to 60 |
| A cold day | 11 to 13 | 21 | 13 to 16 | 114 to 127 | 142 to 162 | 137 to 167 |
| 27 cold days | 55 to 66 | 136 to 154 | 86 to 165 | 1,049 to 1,310 | 939 to 1,085 | 903 to 1,062 |

A power is up to 1.6 times as slow as in `8f602b28`, for its search for absent meters: a feeder's hot hour takes 3.5 to 4.1 ms against 2.1 to 3.1, and the fleet's hot day 23 to 25 against 15 to 16.

**The goal stays missed,** by six to seven times for an hour of 15 s readings. In a profile of that hour, 36% is decoding, 28% the rule, 14% finding and reading pages, and 11% the listings. Neither of these was built:

| Design | What it would give |
|---|---|
| A chunk outside the range whose steps all lie within `slack` stands as its four ends, as a cold row does. Its signs and its sum can be had from the coded bits | By that profile about 28 ms for 47, and less with stamps that wander. It must be decoded after all wherever a late point, a delete or an exchange falls within it, so the merge and the pages would need pieces that decode late |
| A job of upkeep reads each sealed span once, beside the span before, and records the meters that fall in it. Later postings count against the record | The only way to read no day on each side. It needs a new file, a rule for meters that change groups, and a new record for each change of kind |

## Energy without the first group

That group names the files of facts and exchanges, so every query of energy waited while it had no majority, even in a cluster that had none. Answering with a mark would have billed across unknown exchanges.
Now the group tells control before its first import of either. Until then, a router that cannot reach the group asks control, and answers if control still knows of none.

## A sound step that undoes a fall

A register that reports every 15 s read 0.8 kWh low for an hour. Its fall was a break, but its return was a sound step beyond the 96 readings, and counted with no mark. Reading a little high gives the same in the other order, which no one had listed.

| Rule | Why it was not chosen |
|---|---|
| Mark a day on each side of every break | One false zero would mark three daily bills whole |
| The same, only for a fall that one sound step could undo | After a standstill or a gap a sound step may be hundreds of kWh, so the bound is either unsafe or nearly every fall |
| Mark only the steps as large as the fall | A summary knows its largest step but not when it came, and so does a link that a store sends. `estimated_part` would depend on how the readings were cut |
| Leave out falls that a short detour explains | A meter that updates hourly "returns" at its next update, and then truly returns later |
| Mark each hour that rises by as much as the fall | It needs no new figure, but one glitch of 0.5 kWh marks two days of an ordinary house |

So an hour within a day of a fall is marked if its largest sound step is at least half the fall. Half lets a `net` total's own movement hide in either step. Links now end at each hour and carry their largest step, which summaries already kept.
The example marks the hours of the fall and of the return, and none between. The 22,000 troubled meters miss by the same 90 MWh. The price is that a query needs the day before its range as well as the day after.

### A return after over a day

That still counts with no mark. In three cases no rule can do better, because the readings at hand are those of a sound meter with one busy hour:

- The fall has expired or been erased, or lies in time that the reader may not see.
- It came before the first reading that was stored.
- The register reads high by a sound step, and its fall is yet to come.

Otherwise the evidence is there, and `d84e411e` used it. It marked every step that could undo an earlier fall which no short detour explains, at any distance, and the known script held in both tiers.
But a return may be as small as any other step, so every meter of every query has to be read back to its first reading. Nor can a store count any step before the router has seen all of that.

| `tools/energycost.py`, ms, one run each, with 44 days of history at most | Before | With the search |
|---|--:|--:|
| 4,000 meters: a feeder's last hours | 3.2 | 124 |
| The fleet's last hours | 18 | 2,048 |
| The fleet's hot day | 53 | 1,919 |
| 27 cold days | 816 | 1,647 |

The cost follows the history, so three years would take some 25 times as long again, and every answer about the present would need the cold store. A search that runs out of time marks the whole answer. One unsettled fall of a few Wh would also mark all of a meter's later bills. It was taken back.

A search only behind steps that dwarf the day before would catch the script's 80 kWh, and leave smaller returns. It was not built: stores would have to hold such hours back from their sums, and keep the falls of the time that they have counted.
The record of falls [above](#a-fourth-attempt), kept for cold time too, would make the whole rule cheap.

## Wrong guesses

- A false spell was thought to end with a break. But two hours at a false 0 make a return of 200 kWh sound, by the allowance for standing still. Such a step now ends a detour too. A return of one sound step after over 96 moving readings stayed unmarked until [the rule below](#a-sound-step-that-undoes-a-fall).
- Any two opposite breaks within a day were first taken for a spell, which would mark the hours between two unrelated false zeros. Breaks that a short detour explains pair no further.
- An exchange restarted the time for which a total had stood still, so a meter that updates hourly got a break at its next update. The test against true counts found it.
- Registers were first refused until the cluster had format 5. The check of a rolling upgrade bills throughout, so both sides still speak the older form of note until then.
- A step that catches up was flagged only as it was first judged, and was joined to others once booked. So a six-day range lost 13 of 173 kWh, where a false standstill crossed from the part that a store books to the part that the router does. Comparing narrow ranges with wide ones found it.
- An exchange within a summary was taken for sound if the whole bucket and two hours allowed it, which billed a mistyped 5 kWh with no mark. It is now held against the largest step and the shortest gap.
- `unplaced` took the range's share of a step, so both feeders of a switched meter had all of it. The oracle had the same mistake.
- A meter with no reading near the range was chosen by its labels at the range's end, and counted in a row with none. So monthly meters had no feeder. The router now reads their labels itself.
