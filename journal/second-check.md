# A second check, from outside

Random faults had not broken the first release, and aimed ones had. So this check did both again on real processes, through the public interface only, and ran each aimed case
on `af08deb` too, to be sure that the case could fail.

## What the fault run did not reach

| Gap | Now |
|---|---|
| Every write was a plain request of about ten lines | A sender of single points, bursts and repeats, over its own connections: compressed, chunked, pipelined, paused at any byte, or cut off |
| No request touched 64 groups, so nothing was relayed | `-spread` |
| Every stamp was irregular and no meter ever left, which are the window's slow path and no thinning | Steady meters, and meters that fall silent |
| A dropped connection, or an answer that was no JSON, passed as "unanswered" | It needs a fault at that router |
| No fast stamp came near the limit, the lead never changed, and most of control always had the right time | All three are drawn |
| Health was not recorded | It is held against the failed requests |

## What was found

No acknowledged point was lost in silence, doubled or misplaced.

| Fault | Since |
|---|---|
| `count_values` in a subquery made a series for each step, and took a router past 4 GiB in 8 s | Budgeted |
| After a majority had rolled back and the whole copy had returned, spans stayed declared lost. With short retentions 2,012 of 8,896 points stayed missing, and a rival was reported | The group goes back to the longer copy |
| The importer took `1,250.5` as two values under a header that ends in a separator, and made two points of a doubled row in the hour that comes twice | Both refused |
| A store that routers cannot reach keeps the groups that get no writes, so their reads fail | Failed probes count, and it hands them over within 14 s |
| With a lead of 6 or 7 s and `--max-future 3s`, two points 5.6 and 5.8 s ahead were stored while control was away or just back. The manual says that they are refused | Left. They were rightly placed and read back. A long fault run with that setting can report it |
| Four writes were answered after 4.2 to 4.9 s, while other programs filled the same four cores | Left. The margin is 0.5 s, and it did not come again on quieter cores |

## Wrong guesses

- The relay's lost chain did not show on the first release with just any 130,000 repeats. They must take under 16 KiB, which needs an id of one byte and a short partition number. With those,
  9 of 12 requests lost 100 points each. The fault run's ids are too long for that very bug; the router's own test has it.
- The checker took `ok` with a listed problem for a contradiction. A notice that needs no action is allowed.
- It also took the clients' clock for cluster time, and so faulted a point 4.8 s ahead that was stored while all of control was a day fast. The limit follows control's clocks by design.
- A run with power cuts failed with I/O errors while another test held a mount namespace of its own, which probably kept the shut-down file systems alive. The same seed passed without it.
