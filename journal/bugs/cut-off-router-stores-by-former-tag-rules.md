# A router that was cut off stored lines by the former tag rules

**Found by** the tester of the core, a model.

## How it showed

A router was cut off while `--field-tags phase` was set. `phase=L1 load=7` then got a 204 and landed in `load`, and the line for L2 was refused for good as a conflict. A router that wrote by a detour did so for as long as the cut lasted. One that was cut off from all did so for the requests that it held when the cut healed.

## Cause

Control waits until most stores of each group know of such a change, but no store made use of that: a write did not say by which rules it was read. The router went on when nobody answered it, and views take no detour.

## Fix

From cluster format 6 a call names its rules, and has only parcels that were read by them. The leader takes it if its own rules store those lines alike. Otherwise it treats the call as it does one with an unknown field: it waits for a newer view, since it may be the one that is behind, and then answers `scheme_unsure`.

A router that had missed the rise to format 6 named no rules at first, and leaders took its writes, as a tester found. A leader at format 6 now refuses such a call, and the router sends it again with its rules at once.
That is safe, since every node runs a program that reads them by then. It needs no state, and costs such a router a second sending of each call until it has a newer view.

## Considered first

- A check in the router alone. A busy router never rests and so never asks, and a parcel can wait out a cut after any check.
- A hash of the rules. The leader could then not tell a harmless change, such as one more ignored tag or the first measurement, from a harmful one, and would refuse writes at each.
- The revision of the last harmful change, in the view. Every path that rebuilds settings, such as recovery and restore, would have had to keep it.

## Tests

`TestARouterThatWritesByADetourStoresNothingByFormerRules` and `TestARouterThatMissedTheRiseOfTheFormatStoresNothingByFormerRules` in `internal/sim/trial`, which fail without the leader's check, and `TestRulesAdmitOnlyWhatTheyWouldHaveStoredAlike` in `internal/data/cluster`.

## Cost

About 20 bytes and one comparison for each call, and nothing for each point. Long lists of tags or measurements add their own length to each call. Writes that are under way during a harmful change are answered `scheme_unsure` after 0.7 s, and so are all those of a router that has missed it, until it hears.
Values that landed in the wrong field cannot be told from others, and stay.
