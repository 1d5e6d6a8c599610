# A check of the tests that changed since `8f602b28`

A model that wrote none of the changes read each one to an existing test, checker, oracle, planted bug or script, up to `f5c7ee83`.
It found one oracle eased, which `6a26a997` mends, and no fault test's load or limit.

| Change | Verdict |
|---|---|
| `querytest/energy.go`: a warning is allowed after a meter's last reading, whenever `Due` is unset | **Eased, and since mended.** Warning of that time is deliberate, but for the last hour. Five of the oracle's six users set no `Due`, so they accepted a false warning for almost any meter whose readings end in the range, and require none. **Mended:** every user now gives the present, and that clause is gone |
| The same: the warning of meters with no reading is not counted | Deliberate, since the warning is new. The oracle refuses it for a meter that it has heard, but never requires it. It also passed "could not be sought", which now fails it. **Mended in part:** it now refuses that. The tests in `energy_cuts_test.go` require the warning, and the oracle still does not |
| `querytest`: steps are cut at exchanges, intervals end after their length, a break counts in the row of its step, and a limited reader counts its own readings | Deliberate. Values are compared as closely as before |
| `editors/check.go`: a cold replace may conflict if a line of the same request, meter and bucket was `too_old` | **Wider, but justified.** Such a bucket is given only in part, which could conflict before too. The `too_old` must itself be justified, and the checks of stored values are unchanged |
| `editors/clients.go`: a line keeps its `too_old` when the commit refuses its bucket | As strict. That reason is still checked |
| `trial/disaster_test.go`: of two histories, the operator takes the one with most groups from after the drill | As strict. It changes the choice, and not what the restore owes |
| `trial/control_growth_test.go`, `marks_test.go`: three expected failures now must pass | Stricter. A script replaces seed 754200727, as the old test asked, and fails if it misses its moment |
| `trial/lost_labels_test.go`: the newer labels must be listed, where a refusal was required | Deliberate, and stricter. The older ones still fail it |
| `trial/editing_test.go`, `outgrown_test.go`, `restores_test.go`, and the planted bugs | Stricter: more load, checks and bugs. The added load changes what some seeds do |
| `daemon/limits_test.go`: `basis` is masked | Deliberate. The part is new, and holds versions, as the masked `version` does. Nothing here would see a leak in it |
| `api/read_changes_test.go`: the test that a large delete overloads the router is gone | Deliberate. The ranges are streamed, and `read_rereads_test.go` requires all of them within 256 MiB |
| `energy_cases_test.go`, `read_feeders_test.go`, `access_test.go`: other warnings and counts of breaks | Deliberate, and still exact |
| `transfer/pace_test.go`: a warm-up of 20 s, and 34 MB/s for 17 | Deliberate. The receiver's floor stays 30 MB/s, so it now matches one sender and not two. The first 5 s are no longer checked, for copies that are not urgent either |
| `csvimport`, `parquettable`, `jsonreading`, `consume`: other expected outcomes | Deliberate. More files are refused, and 96-bit times are UTC as the manual says |
| `scenarios/limited_test.go` names `4c6f07b7`; the list of releases and the rolling upgrade go to format 6 | As strict. That was the only release that it ran |
| `manual/start_test.go`, `backup_test.go`, `unanswered_test.go`, `replays_test.go` | Stricter |
| The script for a move's note and a power cut upgrades by way of `8f602b28` | As strict in faults, waits and verdict. A direct rolling upgrade from `4c6f07b7` is no longer documented, and the former script holds too if it awaits format 6 |
| `trial/forgotten_imports_test.go`: tables that only the bucket shows await an operator | Deliberate. They must be refused until then, and both choices are checked |
| `trial/marks_test.go`: a fixed wait and a look at the members replace the wait for a whole group; two planted bugs have new edits | As strict, with more cases. The edits follow the code |
| `promql/names_test.go`: a bare `label_replace` of some series is now checked only under `sum by` | Deliberate, and narrower. The manual now gives a series the labels that its expression reads, and not all that it names |
| `breadth/long.txt` drops the test of a large delete | That test is gone, as above |
| The script for two versions of the exchanges multiplies by 76 hours, where it had 150 | As strict. An old meter's rise is now spread only up to its exchange. It and the script above are in `test/fixed/long` |
| All others | They follow changed signatures, or add cases, fields, imports or hooks |
