# Where the documents disagreed

**Found by** the model that listed the promises of `0e7b62a`. It found 18 places where two pages, or a page and the requirements, said different things. `docs/promises.md` is unchanged.
These are the ones that needed no change to the product, or whose change has no entry of its own. They have no test.

| Disagreement | How it stands |
|---|---|
| The requirements want a point read within 5 s. The promises allow no delay at all, yet let reads wait for a replay | A read that waits is never short, and a point that a read misses is a bug at any delay. The wait itself remains, as the promises' second table says: a replica cannot serve what it has not applied. Ending it would be speed work |
| The architecture said that any surviving majority can serve at once | It now says: once it has applied what it had logged |
| "Writes and reads go on" without control, but a group that lacks a store stops | The README now has the condition. It cannot be lifted: any one store may have given a fence, which is what lets a range leave a group that has lost its majority |
| An answer "within 4 s", from a router that is paused for 30 | A stopped process cannot answer. The page on writing says so |
| A new meter could be refused for good, which the limits did not list | See `51-new-meters-refused-for-good.md` |
| "No last copy is deleted" beside `--accept-loss`, and "served again" beside a point that clashes | The first is an operator's order, and says what it removes. Of two values for one point only one can be served, so the other stays in its copy and its span stays declared |
| The README said that the promises list every fault that is not survived, and they lack a scheme lost in `recover --control` | The README also points to the table of what a recovery can lose |
| A rival deletes after "a day", or a quarter of the cold retention | They agree from a cold retention of 4 days up. The promise links to the rule |
| Old points "are" or "may be" refused | Both pages now say: behind cluster time, which stands still while control is away |
| The first release's interface was to stay, and the second changed 19 things | Both are released, so going back would break the second's users. The changelog has each step |
| `/ready` on a router that "can serve as much as its peers", or that reaches one group | The second includes the first. A load balancer would otherwise drop every router when one group is down |
| `/v1` ends an answer that touches a known loss with `"complete":false`, and the Prometheus API only warns | `warnings` is that API's own way to call an answer partial. An error would take the sound part of a dashboard away too |

`TestColdDataLeavesTheDisksOfRestingReplicasOnTime` still has the disk to itself. It runs at ages of seconds, and a busy disk adds up to 7 s to a resting replica's copy of a checkpoint.
That delay does not grow with the retention, and at the default the manual allows a day.
