# The console opened another meter

**Found by** the tester of the console, a model.

**How it showed.** A deleted meter's page showed another's readings.

**Cause.** The only id that contained the text was opened.

**Fix.** Matches are offered, never opened.

**Test.** `TestASearchOffersEveryMatchAndOpensNone` runs in Chromium. An older test wanted a search to open its only match, which was the bug, and now follows the link.

**Cost.** None.
