# Importing CSV without guessing

A refused row costs a user a minute. A row read as the wrong month, or as a thousand times its value, is stored, and cannot be corrected because
the first value stands. So the importer is built around what a file can prove about itself.

## Day or month, fraction or thousands

| Option | Result |
|---|---|
| Always require flags | Safe, but the UCI household file would need two that it does not need: its first row has `16/12/2006` and `0.418` |
| Decide from the first megabyte | Not built. It would hold up a slow pipe until that much had come |
| Read on only when a row is ambiguous (chosen) | Clean files stream at once. An ambiguous row waits, with up to 200,000 after it, for one that has a single meaning |

The mark was first learnt from all the columns, since the household file's voltages, such as `234.840`, never show it. A firmware version of `4.2`
then made a load of `1.250` into 1.25. Only imported columns count now, and that file needs `--decimal .` if its voltage alone is taken.

## What only other rows can tell

| Doubt | Rule | Rejected |
|---|---|---|
| The hour that comes twice | A meter's rows must run one way around it, and their clock start over exactly once. Gaps, shuffled rows and repeats are refused | Refusing the whole hour, which every year's export has. Taking the first sighting for the first pass, which misreads a file that is newest first |
| `04:00-05:00` | An end that no place has as its offset, or that moves with the start, is a period. One that stays is an offset | Deciding by whether `--tz` is given: it may come from a settings file |
| An empty last cell too many | It is padding only if the first 1,000 rows all have it | Always taking it for padding, which read `1,250.5,` as two values |
| A date alone | The start of the day, unless a column that is left out has clock times, or a meter comes twice on a day | A flag for every daily file |
| A first column with no name | Skipped only if the time can be read that way and not the other | |

A run of digits such as `2026070122` is never settled by later rows: one mistyped hour would prove it a Unix time.

`encoding/csv` was replaced. After a quote that is not closed it takes the rest of the file for one cell, and its lazy mode does so in silence. A quoted cell
may now go on in the next line only if that line could not be a row by itself.

## Checks

Three small files were rewritten in 153 ways, as spreadsheets and people save them. None was misread. Files with bare CR line ends are refused, with
that cause named.

## Speed

Two million rows with the date and time in separate columns took 9.2 s of CPU, against 3.2 s for RFC 3339, which had a path of its own. The
difference was the pattern that splits a time. Its groups depend only on where the digits are, so it now runs only when that shape changes. The same file takes
4.6 s. RFC 3339 lost its special path and takes 3.7 s. These are single runs on a busy machine.
