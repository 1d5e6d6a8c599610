# The supplied alerts missed two outages

**Found by** the tester of the operator's tools, and the review of the documents, both models.

## How it showed

With every node down and the cold store up, no one was paged. Refused writes to `/api/v3/write_lp` raised nothing.

## Cause

`WattshedAllDown` counted the cold store as a sign of life. `WattshedWritesRefused` listed two of the three paths.

## Fix

The first asks whether any target that is up has `wattshed_ready`, which only nodes have. The second matches all paths. The example scrapes both routers.

## Tests

Two cases in `deploy/testdata/alerts_test.yaml`, which both fail without the fix.

## Cost

None.
