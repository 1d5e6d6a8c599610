# Daily reads lost the time beside their date

**Found by** the tester of the clients, a model.

**How it showed.** With a column `date`, and a whole timestamp, `11 PM` or `2330` under `read_time`, the reads were stored at midnight.

**Cause.** Only a bare clock time in another column showed that a date lacks its time.

**Fix.** So does any time other than midnight, under a heading that says when the reading was taken. A column such as `updated_at` stops nothing, since daily totals often have one.

**Test.** `TestDailyReadsKeepTheTimeThatStandsBesideTheirDate`.

**A regression.** A tester of this fix, a model, had a file refused whose `read_at` only repeated the date, as `20261210`. A cell that reads as a date now stops nothing. The same test covers it.
