# A router that woke from a pause read lines by old tag settings

**Found by** the testers of the operator's tools and of the clients, both models.

## How it showed

A router was paused while `--field-tags phase` was set. Lines that were sent to it seconds later were read by the old setting when it woke: L1 was stored as `load` for good, and L2 was refused as a conflict.

## Cause

Only refusals by the settings were confirmed with control. A waking router meets its queued writes before a newer view. Points that it held for a newer view were then placed as they had been parsed.

## Fix

A router that has taken no write for a second, or has just started, asks control for its view before it parses one. Held points are refused as `scheme_unsure` if the newer view has other rules.

## Tests

`TestARouterThatHasStoodStillAsksForTheSettingsBeforeItParses` and `TestHeldPointsAreNotStoredByRulesThatHaveChangedSince` in `internal/role/router`. Both fail without the fix.

## Cost

The first write after a second's rest waits for one call to control, or for 0.4 s if control has only just gone. If that call fails, points below its old horizon are still read by the old settings.

## Tried or considered first

Asking even while pledges showed control to be away broke the promise that writes stay prompt then, as an existing test showed.

## A router that fell asleep while control was away

It took the pledges in its old view to mean that control still was, and did not ask. Pledges now excuse the call only while they are under a pulse and a second old, by where the horizon would be now. So no timer is needed to tell a pause from a rest.
`TestPledgesFromBeforeAPauseDoNotShowThatControlIsStillAway` fails without that, and so did a script on real processes, which now passes.

While control is away, a router whose pledges lag, as when its own clock is over a second fast, waits up to 0.4 s at each write that follows a second's rest.

Two other ways did not show the bug: a router that woke after control had been killed, and one that was cut off from control alone. Both used the new setting.
