# A long list of breaks ended the router, or had wrong ends

**Found by** the tester of answers, a model.

**How it showed.** A list of 20,000 breaks ended every router that was asked, with an index of -1. If no step began before `from`, the router lived, and up to 14,648 rows had the range's end as their own.

**Cause.** A long answer is spelled by other tasks, from copies of its rows. The copy left out where each break ends, so the speller looked that up among the range's steps. Nothing on those tasks caught a panic.

**Fix.** The copy has the ends. A panic now fails only its answer, and is logged: in a print job, while a router fetches or adds up a page, while a store makes one, in a batch of PromQL, and in an export.
In a simulation it still fails the run.

**Tests.** `TestEveryLongAnswerIsTheSameOnAnyNumberOfCores`, `TestAPanicInAPrintJobFailsOnlyItsAnswer` and `TestAPanicWhileAPageIsFetchedFailsOnlyItsAnswer`.

**Cost.** One deferred call for each page and each batch.
