# A dotted clock time passed as a date

**Found by** a tester of [the fix for daily reads](csv-daily-reads-lose-their-time-beside-a-date-column.md), a model, as a lead.

**How it showed.** With a column `date`, and `10.12.15` under `read_time`, the read was stored at midnight. Where such a column did stop a file, `--column time=date` did not lift the refusal, and the message did not say how to keep only the dates.

**Cause.** Any cell that could be read as a date stopped nothing. The check did not look at `--column`.

**Fix.** A cell that may be either is a date only if it repeats the row's own. `--column time=date` lifts this refusal. Naming a column with another heading does not, since such a file cannot be read without naming it. The message says that the dates' own `--time-format` stores them at midnight.

**Test.** `TestDailyReadsKeepTheTimeThatStandsBesideTheirDate` fails without it, and tries each remedy.

**Cost.** A file with another day under `read_time`, spelt as `11.12.26`, needs one of those flags.

**Other headings.** A tester of this fix, a model, had such a clock dropped under `time_of_day`, `clock` and `Uhrzeit`. Those count too: `TestADottedClockIsNoticedUnderAnyHeadingOfClocks`.
