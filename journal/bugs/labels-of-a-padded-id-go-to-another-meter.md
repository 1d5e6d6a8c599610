# The labels of an id with a space at its end went to another meter

**Found by** the tester of the clients, a model. **Fixed in part.**

## How it showed

`"m1 ",F1` put `m1` on the feeder, and not `m1 `. No spelling could label such a meter.

## Cause

Both `labels import` and the router trimmed each cell after they had unquoted it.

## Fix

The router keeps a quoted id exactly, in labels and exchanges. The commands pass on an id that is written `="m1 "`, which already kept its spaces in a file of readings.

## What stays

The commands still trim a plain `"m1 "`, as they do in a CSV of readings. Exports of fixed-width columns look like that, and their meters mostly have no such spaces. Keeping the spaces would silently part those labels from their readings, and a refusal would stop files that are read rightly today. Only the cluster's list of meters could tell the two cases apart.
The script in `test/known` shows it.

## Tests

`TestAQuotedIDInATableKeepsItsSpaces` in `internal/server/api`, and `TestAnIDThatKeepsItsSpacesIsCopiedInQuotes` in `internal/command/csvimport`.

## Cost

A program that posts quoted ids with padding must now trim them.
