# A check of the tests that changed with the work on speed

The checker, a model, wrote none of these changes. It read every change to an existing test, script or CI job from `8ff636bb` to `ddfb5252`. It did not run the whole suite.

| Change | Verdict | Why |
|---|---|---|
| `b334c782`: a stolen core is judged by most of its seeds | **Weaker** than in `ea58bd67`, which added the test | Each of 4 seeds had limits. Now 3 of 7 may wait or be refused without bound. The limits on elections and on the time afterwards are gone, the fault lasts 3 s for 4, and the count may take 60 s for 10. A lost point still fails any seed, and without the fix 6 of 7 seeds miss. The earlier form still passes on `ddfb5252` |
| `9a861f4e`: the api rig's router has a slow clock | Slightly **weaker** | No assertion is lost, but a write may take 15 times as long, so only the test of the deadline would notice a slow one. The test of long heads sends a larger good head, but only once the others have stalled |
| `5bbd425e`: a smaller list for the busy bucket | As strict in a full run, **narrower** under the race detector | That has 20 meters for 100, and the job `units` keeps 100. A plain run used to leave the test out |
| `d9be1e0d`: `.ci/deal` | As strict | On two mock packages it ran each test, fuzz seed and example once. It failed for each kind's failure, a panic, exit codes 0 and 255, a kill and a hang. The time limit of `go test` now covers a whole package |
| `b5512891`: the set-up of the folded schemes | As strict | It makes no spare schemes, and gives folding a minute. The exact count and later checks remain |
| `ea9ac869`: the cold witness | Stricter | It required a short read with no flag. It now requires a doubt, and its end. The new planted bug is caught |
| `2c0377ef`: PromQL's listings | Stricter | The old `[b]` was the bug. A new test compares listings with every point. Ties and scrapes only gain cases |
| `bffeace8`: `TestQueriesOfTheFleetLeaveTurnsForSmallOnes` | As strict | The mock stops counting calls only after its release, when the small query has been checked |
| `ea58bd67`: recovery from a stall | Stricter | A late tail fails the test, where it skipped |
| `ea58bd67`, `ef776fe1`, `4dbc0ee8`: the tables of when a lead moves | As strict, for changed rules | No case is dropped. In a surge's onset an heir at ease is now refused too, and the wait is a tick longer. Two cases give their member ample time, and new ones cover a member without |
| The planted bug "a crash undoes an exposure" | As strict | It follows a moved line, and is caught |
| Tests of relays, sorting, marks, former rules and SQL's steps; benchmarks | As strict or stricter | New signatures, shared set-up and more cases |
| Tests of the sweep, the half beat and the glossary | No loss | They came and went with their code |
| The script of varying fields | Stricter | It moved unchanged to `test/fixed/long`, and holds |
| 16 scripts deleted from `test/known` | Stricter, since they could not fail CI | Each has a Go test, named below. On `03af3bb7` 15 hold as they were. That of `/federate` cannot parse the new 400, and holds once it can |

The deleted scripts' tests:

- **PromQL:** `TestListingsHaveEachSeriesThatHasAPointInTheirRange` (two scripts), `TestTiesAreBrokenAlikeHoweverAQueryIsEvaluated`, `TestAScrapeHasAllItsExpressionsOrFails`.
- **History and edits:** `TestHistoryListsItsDoubts`, `TestAReplaceAfterAChangeOfKindListsOnlyTheReadingsThatItChanged`, `TestAReplaceWaitsForAnotherTokensWhileThatGetsCalls`, `TestAnEditorCorrectsItsOwnMetersAndErasesNothing`.
- **SQL:** `TestExplainShowsWhatIsPushed` (two scripts), `TestTheBudgetOfRowsNamesTheFilterThatWasNotPushed`, `TestAQueryThatNamesNoLabelDoesWithoutTheLabels`, and `TestAReaderTouchesNoFileAndChangesNothing`, which sends asyncpg's reset but does not run asyncpg.
- **Others:** `TestSpacesInsideTheQuotesOfAnIDNeedAChoice`, `TestNoWorkCountsAsStuckForAnOutageThatHasEnded`, and `TestARouterThatMissedTheRiseOfTheFormatStoresNothingByFormerRules`, which sets the router's format by hand in place of a real upgrade.

The stricter form of the stolen core's trial has since been restored, beside the other.
