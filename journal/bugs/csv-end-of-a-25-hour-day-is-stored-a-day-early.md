# The end of a day of 23 or 25 hours was stored a day early

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A day's hourly rows ended with `00:00` under that day's date. On the day when the clocks go back, that row was stored 25 hours early, with exit status 0. Short or falling series did the same when the clocks go forward.

**Cause.** The check for rows that pass midnight added a fixed 24 hours.

**Fix.** It also tries the same time on the zone's next day (`daysLater` in `dayend.go`). The 24 hours stay, for times with an offset of their own.

**Test.** `TestADayOfAnyLengthThatEndsUnderItsOwnDateStopsTheFile` fails without it.

**Cost.** A look-up in the zone where an orderly series steps back. It was not timed.
