# Ctrl-C on a pipeline stored half a value

**Found by** the tester of the clients, a model.

## How it showed

A signal to `PRODUCER | wattshed write --format csv` ended the producer within `230.5`. The importer stored 23, and exited 0.

## Cause

The pipe's end raced with the signal, and a last line with no line end counted as whole.

## Fix

From anything but a regular file, such a CSV row is refused, with its number. No signal is involved, so a producer that dies by itself is covered too. Line protocol needs no such rule: a line ends in its timestamp, so a cut one is invalid or decades too old.

## Tests

`TestAPipeThatEndsWithinARowDoesNotGiveHalfAValue` in `cmd/wattshed`, and `TestTheUnendedLastLineOfAStreamIsRefused` in `internal/command/csvimport`. Both fail without the fix.

## Cost

`cat FILE | wattshed write` refuses the last row of a CSV file that has no final line end. Naming the file, or `< FILE`, reads it. A regular file that is read while its writer is within a row is still trusted.

## Tried or considered first

Waiting a moment for the signal would only have narrowed the race.
