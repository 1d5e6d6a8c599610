# Answers did not state the defaults that shaped them

**How it showed.** `silent` left out the meters that had been silent longest, and said nothing. Two weeks from a Monday, asked for by `1w`, came back as three rows from Thursday.

**Cause.** Both were in the manual, and neither was in the answer. The listings look back only over the hot retention, and fixed steps are counted from 1 January 1970, a Thursday. There was no way to ask for a calendar week or year at all.

| Option | Outcome |
|---|---|
| Look back over all history by default | Rejected. Every `latest` of a fleet would read the cold store, and list meters that were removed years ago |
| Warn only if older meters exist | Rejected. Finding that out is the same read |
| Make `1w` begin on Monday | Rejected. Programs would get other rows with no sign, and `1w` would differ from `168h` |
| State the default in the answer, and add `week` and `year` | Chosen |

Each fact is a JSON key, `looked_back_to` or `first_step`, as well as a warning. The command line and the workbook word it from the key, in the user's zone. `first_step` is given for every step of a week or more, since `30d` misleads as `1w` does.
Prometheus's listings of meters had the same silent default, where Prometheus itself looks at all time, and now warn too.

**Tests.** `TestAQuestionAboutLastRowsSaysHowFarBackItLookedInEveryFormat`, `TestLongStepsOfOneWidthSayOnWhichDayTheyBegin`, `TestLocalWeeksAndYearsFollowTheCalendarInBothTiers` and `TestQuerySaysWhatItLeftOutAndWhereStepsBegin` fail without the change.
