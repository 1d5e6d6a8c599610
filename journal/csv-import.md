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

The pattern that splits a time runs only when the places of the digits change, and the meanings of the last 4,096 times are kept, since each meter of a file has the same ones.
Plain decimals are read and spelt without `strconv`. Two million rows of three values, with the command and a one-store cluster on the same two cores, three runs each:

| Input | `af08deb`, s | Now, s | The command's processor time, s |
|---|---|---|---|
| RFC 3339 and decimal points | 3.2 to 3.9 | 2.7 to 2.9 | From 3.8 to 2.2 |
| Date and time apart, in a zone, with decimal commas | 4.6 to 5.0 | 2.4 to 2.8 | From 5.1 to 2.4 |
| The same points as line protocol | 2.1 to 2.2 | 2.1 to 2.2 | From 1.0 to 0.9 |
