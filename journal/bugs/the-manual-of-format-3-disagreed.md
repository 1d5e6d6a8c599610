# Where the manual of `c330190e` disagreed

**Found by** the model that listed that release's promises (28 places), and the tester who worked as a utility's engineer (five false statements).
**Cause.** Each feature rewrote its own page, and not the pages that mention it. Wording has no test; where the product changed, its own entry names the test.

| Disagreement | How it stands |
|---|---|
| Reads within 5 s, beside waits for proof and replay | The waits that remain are open bugs in the README |
| One slow node refuses no write, yet writes wait 12 s | The promise stands, and the README has the bug |
| `future` by cluster time, or by clocks too | A refusal needs all of them, which is the stronger. The page on writing now says so |
| "Degraded: all is served" over `control_waits` | Refused live points raise `no_horizon`, which is failing. The heading no longer claims that all is served |
| A group goes on "even on old disks" | The page now names the one case that waits |
| A wrong clock deletes nothing, yet `init` believes it | The page now says when to check the clocks. With no other source of time, a new cluster has nothing to doubt them by |
| Expired data goes "promptly", or in 64 days | No answer shows it once it has expired. The 64 days are for its bytes, and are under 6% of the default retention |
| What a restore from the cold store declares lost | The backup page and the changelog both say all hot time |
| A late point is in the cold store in 10 minutes, or 25 | "Late" is beyond the late window. The backup page's table has both figures |
| A zone's loss never waits | The promise stands. See the entries on witnesses |
| The waits of a fenced partition and of a cluster's first line | Each needs control to be away at that very moment. They stay on their own pages, and the promises were not narrowed |
| One bad disk, with one replica | No fix is possible: there is no other copy |
| Scheme 1 begins at the epoch | The page on commands now tells of the scheme that an import adds |
| Retries succeed within the late window, or `--max-age` | `--max-age`, the stronger |
| A repair gets 100 or 500 MB/s | Both: a floor and a ceiling. The sizing page had lost the sentence that its times assume half the link, and has it again |
| A cut answer behind a proxy | The promise stands. Two proxies in a row are an open bug |
| Replacing a cold bucket with more points or fewer fields | Both pages now give the one rule |
| A purge within 32 days | The waits without end are open bugs |
| What shows after a delete | The page on editing says when one is `failed`, and that all else is erased |
| A delete's end | The page now names the horizon |
| Repeats in the feed after a rebuilding | A consumer that stores by meter and time, as the manual says, is right under both |
| `label` on `changes` | The page now leaves it out |
| What an export holds | All that was acknowledged before its first command began |
| Every edit is on record, yet 2,048 are listed | Not resolved: the list of imports and replaces is still bounded |
| 507 to an import | The format's page lists it, and the client acts on it |
| An import "changes no stored point", yet adds fields | No stored value changes |
| PromQL's own answers, yet times are rounded | Prometheus has only milliseconds |
| Label dates in DuckDB | The page now says to round them |
| `max(load)` over a lake is a mean once cold | The recipe now takes `"load.max"` where there is one |
| `restore` says "run `wattshed init`" while it waits | The message now names both commands |
| A recorded delete gets a 400 when it is repeated after a restore | Its `to` cuts a bucket that is cold by then, and a summary cannot be cut. The page now says to widen it |
