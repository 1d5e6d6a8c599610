# The console misjudged slow and switched meters

**Found by** the tester of the console, a model, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Meters with 24 and 48 kWh a day had a peak of 72 | An interval's energy counts whole in one step, and no step was fitted to more than an hour | The curve reads its meters' labels, and takes a common multiple of their intervals. It ignores one that fits over 100 times, so that an odd one cannot make the steps endless |
| Healthy feeders of the kind `energy` were silent for a quarter of each half hour | Such a reading is sent an interval after its stamp, and `overdue` counted from the stamp | A census reads the fields of that kind. A meter whose last row has one gets two and a half intervals |
| Stamps that wandered by five minutes made gaps | Between summaries, one empty interval was a gap | It is one only if some summaries nearby have too few readings between them. Demanding one and a half empty intervals would hide a missed reading once steps are over a quarter of an interval |
| After a meter moved to another feeder, all later time was grey | Each step was held against the most meters of any | Each is held against the meters that had the label then |
| The sentence on headroom had a contrast of 1.02 | It had the colour of a note | It has that of its banner |
| On a phone, a tapped link changed a chart far above the screen | | The chart scrolls into view |

The first fix showed a further fault. An interval covers time only in its own row, so days that begin at a local midnight left every step grey. Where no step is whole, the curve now counts the readings instead.

**Test.** `TestSlowOrSwitchedMetersMakeNoFalsePeakGapOrOutage`, in Chromium.

**Cost.** Each refresh of a curve also lists the labels of up to 10,000 meters. Beyond those, the note says what it could not take into account. A dead meter of the kind `energy` shows one interval later. Stores of an earlier release judge it as before.

**Left.** The curve can be amber with no break listed, if that lies outside its range. Over 30 days, single missed half hours get no gap. The first field that any meter has is drawn first.
