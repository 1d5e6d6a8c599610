# Importing CSV without guessing

A refused row costs a user a minute. A row read as the wrong month, or as a thousand times its value, is stored, and cannot be corrected because
the first value stands. So the importer is built around what a file can prove about itself.

## Day or month, fraction or thousands

| Option | Result |
|---|---|
| Always require flags | Safe, but the UCI household file would need two that it does not need: its first row has `16/12/2006` and `0.418` |
| Decide from the first megabyte | Not built. It would hold up a slow pipe until that much had come |
| Read on only when a row is ambiguous (chosen) | Clean files stream at once. An ambiguous row waits, with up to 200,000 after it, for one that has a single meaning |

Every value that the household file imports, such as `234.840` and `4.216`, is ambiguous beside semicolons. The proof is in a column that is not
imported, so the decimal mark is learnt from all the columns.

The hour that comes twice when clocks go back could be told from the order of the rows. That fails on a file sorted by anything else, and on one
with a gap in that hour, so those rows are refused.

The office temperature file has seven names over eight columns. One extra cell is also what an unquoted decimal comma looks like. The importer skips
a first column only if the time can be read that way and not the other.

## Checks

Two small files were rewritten in 92 ways, as spreadsheets and people save them. None was misread: 61 gave the same points, 10 differed as their
change intended, and 21 were refused in whole or in part. Two of those were harmless files with bare CR line ends, which are still refused, with
that cause named.

## Speed

Two million rows with the date and time in separate columns took 9.2 s of CPU, against 3.2 s for RFC 3339, which had a path of its own. The
difference was the pattern that splits a time. Its groups depend only on where the digits are, so it now runs only when that shape changes. The same file takes
4.6 s. RFC 3339 lost its special path and takes 3.7 s. These are single runs on a busy machine.
