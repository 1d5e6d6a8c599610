# A query is a value

The reader had eleven methods, one for each question, and four more changed an answer after it had opened. Nothing could look at a read before it ran. A token that is limited to some meters
would have needed a check in each, and SQL a twelfth method.

| Option | Why, or why not |
|---|---|
| A tree of general operators, which stores interpret | A sum over a range of ids takes the totals that files keep, and a search for newest rows passes whole files. A general scan under a general sum would lose both. Stores of format 4 could not read it either |
| **One flat value, compiled to the few ways that stores have** | `plan.Plan` has a scan, a filter, groups, a reduction, a condition, an order and a limit. `compile.go` picks the way. Requests that format 4 knows are coded as before, so there is no second decoder |
| The same, in three packages for the plan, the stores and the routers | Not done. The two sides share the rows, the codec, the grid, the labels' roll and the books of energy, which would all have had to be exported from a fourth |

So a request still has its operation, its sieve and its survey. They are the compiled form, which only `role/query` sees.

A filter is a list of tests that must all hold. A list of values for each label would have been simpler, but a token's limit must be *added* to what the user asked, and two lists for one label are then an intersection.

The change was `e01ba4ba`. An independent check gave the same answers as the commit before for 1,800 random reads of every endpoint, and as `4c6f07b7` for 700 reads of a cluster that was half upgraded.

## What a plan cannot say

- The change feed takes no tests, so a limit by label cannot apply to it. A limit by prefix can, by the scan.
- A test looks at an id or a label, never at a value.

## Columns

Reading JSON bounded the Go client, and spelling it bounded the router. Parquet was the other choice, since routers write it already. But its row groups hold an answer back, it has no place for a late error, and
the client would need a library for it. `format=columns` (`e99ff1cb`) is 8 bytes for each number, and ends with the JSON that says whether the answer is whole.

| 7.7 million rows of three fields; servers on three cores, the client on a fourth; three runs | Million rows a second | The client's processor, s |
|---|--:|--:|
| `Readings` | 2.5 to 2.8 | 2.3 |
| `ReadingRuns` | 10.1 to 11.3 | 0.2 |

A reader that stops early, as SQL's `LIMIT` does, never sees the ending. So the range, the doubts and the losses also come before the rows that they concern.

The servers now bind. They decode each point, code it for the router, and decode it again.
