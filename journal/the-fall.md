# Why one killed store cost two thirds of the throughput

## The problem

On 103 one-core machines, [`main.plan`](where-the-time-goes.md#later-runs) held 4 million points a second until a store was killed at second 500. It then fell, and the store's return at 540 made things worse.
A store's messages rose from 990 to 1,530 a second, and leaders went on without a member 125 times in two minutes.

**The suspect was wrong.** We took the messages for members that were fed outside the beat. The run's own counters show that they were calls for pages.

| Seconds | Million points a second | A store's calls: writes | Queries | Messages received | A router's connections | Its queries that ended in a 503 |
|---|--:|--:|--:|--:|--:|--:|
| 450 to 500 | 3.9 | 663 | 46 | 520 | 708 | 0 |
| 500 to 520 | 3.2 | 577 | 51 | 531 | 1,066 | 0 |
| 520 to 540 | 3.3 | 713 | 54 | 535 | 1,626 | 0 |
| 540 to 570 | 2.4 | 576 | 182 | 657 | 1,910 | 3.2 |
| 570 to 600 | 2.0 | 469 | 336 | 825 | 2,707 | 5.1 |

So there were two falls, and the store's return only happened to come with the second.

## The second fall: clients that ran out of files

1. A write whose groups were full stayed with its router twice, and then tried all the others in turn. Each left an idle connection for a minute.
2. Six of the nine generators reached their limit of 20,000 open files. Two say so in their first error, and the six had 3 million points retried as `unavailable` each, where the others had 5,000.
3. A request that has waited for 0.5 s has its router checked. The check could get no socket, which passed for silence. Another router, to which a connection was open, did answer.
4. So each slow request was given up and sent again. Most aggregates ended after 0.5 to 1 s. Each had called up to 30 groups, and then withdrew those calls.

The client now takes its own lack of files for no answer either way, and closes its idle connections. A write that finds the groups full moves on after 3, 12 and 48 refusals, so 15 attempts reach 3 routers, where they reached 13.
`client/routers_test.go` has a test of each.
