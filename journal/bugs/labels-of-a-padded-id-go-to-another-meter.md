# The labels of an id with a space at its end went to another meter

**Found by** the tester of the clients, a model.

## How it showed

`"m1 ",F1` put `m1` on the feeder, and not `m1 `. No spelling could label such a meter.

## Cause

Both `labels import` and the router trimmed each cell after they had unquoted it.

## Fix

The router keeps a quoted id exactly, in labels and exchanges. The commands pass on an id that is written `="m1 "`, which already kept its spaces in a file of readings.

## Second fix

The commands still trimmed a plain `"m1 "`. Exports of fixed-width columns look like that, and their meters mostly have no such spaces, so keeping them would silently part those labels from their readings.
The file cannot show which is meant, and neither can the cluster, since labels may come before a meter's first reading. So both commands stop at the first such id, and print the command line with `--id-spaces keep` and with `drop`.
A CSV of readings drops such spaces as before, which the manual says.

## Tests

`TestAQuotedIDInATableKeepsItsSpaces` in `internal/server/api`, and `TestAnIDThatKeepsItsSpacesIsCopiedInQuotes` and `TestSpacesInsideTheQuotesOfAnIDNeedAChoice` in `internal/command/csvimport`.

## Cost

A program that posts quoted ids with padding must now trim them, and a script that imports such a file needs `--id-spaces drop`.
