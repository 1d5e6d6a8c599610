# The console showed twelve false things

A tester, a model, found them in Chromium at `c330190e`. No stored data was harmed. Most have one cause: the page stated more than its answer held.

| How it showed | Cause | Fix |
|---|---|---|
| A steady 60 from registers dived to 17 at the curve's end | Registers and `power_end` cover a time only once the next reading has come | Their curves end one `hold` before now |
| Over 30 days a peak of 50 was "24.6", the latest was hours old, and a new feeder had "no load" | A mean of 65 minutes was given as an instant, and only whole steps were read | Each figure names its span. The time after the last step is read by the bucket |
| An outage among summaries was a line | Steps were judged by their distance, and not their counts | Counts give the meter's interval, and empty time is measured against that. A summary with too few readings is named |
| So was one as long as an old interval | Any rate held anywhere excused it | One long interval between short ones is a gap |
| 90 s at the usual rate, after a heatwave, were 6 gaps | A rate needed 8 intervals in what was read | Five like ones are enough, or three at an end. A long last interval is compared with the 6 hours before the range |
| A deleted meter's page showed another's readings | The only id that contained the text was opened | Matches are offered, never opened |
| A search missed cold meters, and cut its list in silence | It stopped at the first kind of match that it found | It reads both tiers, and says if there are more |
| A threefold rise was 1.0 or 0.2 after an election | The new leader's first load was taken for the base | If readings are older than a history of under a day, only a rise that stands out within it is shown |
| A cold meter "last reported at 01:00:00" | That was its bucket's start | It says between which times |
| "All is served" with two of three stores dead | Control takes some seconds to call a group down | No verdict says so |
| The header's rate was high 27 s after writes stopped | It is a mean of up to 30 s | It says of how long |
| An unknown label or field showed another's curve | The default stood in for it | It is an error |
| 10 feeders were "11" | Meters with no feeder counted as one | They are told of apart |

**Limits.** Counts cannot tell an outage within one summary from a slower spell, so the note says "silent or slower" and the line is whole. Five outages of one length in a row pass for a rate.
Control's health is still `degraded` in those first seconds: only the page's words changed. Hiding every rise for a day after an election was rejected, since it would hide a heatwave that began later.

**Tests.** `TestAFeedersFiguresAreTrue`, `TestOutagesAreToldFromRatesInEveryRange`, `TestASearchOffersEveryMatchAndOpensNone` and `TestThePageClaimsNoMoreThanControlKnows` run in Chromium. Each fault's step fails with the old page.
The last holds no election: an old reading makes the history short. Its dead node is a router.
One older test wanted a search to open its only match, which was the bug, and now follows the link.

**Cost.** A register's curve is 15 minutes behind. A search by part of an id reads the cold tier even if the hot one has a match. While control's history is under a day, an open page asks for one meter every 30 s.
