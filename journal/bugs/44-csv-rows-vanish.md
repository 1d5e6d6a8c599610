# CSV rows vanished, and a live stream was held

**Found by** the tester of the clients, a model.

## How it showed

With exit 0: a stray quote swallowed rows whose times had a `--time-format`; rows before a header passed for titles; a file with no header lost its first row if that had an exponent; and the row `1,2` passed for a repeated header. A pipe whose rows end in a separator was held until its 1,000th row, when most were too old.

## Cause

Three places judged what a row is, each in its own way, and none asked `--time-format`. What was skipped was not counted. Looking ahead waited for rows without limit.

## Fix

One function recognises the file's times. A row before the header is refused with its number, and titles and repeated headers are counted in the summary. A file with no header has none to repeat. On a pipe, the survey of the first rows waits for 0.5 s, and any other look ahead for 30 s.

## Tests

`TestEveryLineOfAGeneratedLayoutIsReadRightlyOrAccountedFor` in `internal/command/csvimport` writes seeded files with a known answer for each line. Two in three of them failed before. `TestNoRowPassesForATitleOrAHeader` and `TestAQuietStreamHoldsNoRowForLong` fail without the fix.

## Cost

A pipe that stalls for 30 s before the row that would settle a doubt now stops and names the flag. The JSON summary has a new member, `titles`.
