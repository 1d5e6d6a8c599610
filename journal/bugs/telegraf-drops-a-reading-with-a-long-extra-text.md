# Telegraf dropped a reading that had a long text beside it

**Found by** the tester of the fixes to clocks, energy and files.

**How it showed.** A sound reading with another key of over 300 characters, such as its raw frame, got a 204 and went only to `other-ids.lp`. The settings of `c330190e` store it.

**Cause.** `71adf0ba` keeps long texts out of a batch with `metricpass`. Telegraf applies that before `fieldinclude`, so it also saw fields that are never sent.

**Fix.** It looks only at the fields that are sent.

**Test.** `TestTelegrafPassesOnAReadingThatHasALongTextInAnotherField`.
