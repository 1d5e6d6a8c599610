# Repeating a --shift-to import doubled its readings

**Found by** the tester of the clients, a model.

## How it showed

The printed time did not repeat an import once its first row had been mended, nor for the second of two files.

## Cause

The printed time was only half of the shift. The other half, the recorded time that moves there, was that of the first row accepted.

## Fix

The command prints both, as `--shift-to RECORDED=TIME`, and takes that form. With only a time, the anchor is the first row that has a time, even if it is refused or blank.

## Tests

`TestThePrintedShiftGivesEveryRowTheSameTimeAgain` in `cmd/wattshed` fails without the fix.

## Cost

A file whose first row is blank or refused is shifted differently than by earlier releases.

## Tried or considered first

Anchoring on the first row alone fails when that row's time is what gets mended, or when the row is deleted.
