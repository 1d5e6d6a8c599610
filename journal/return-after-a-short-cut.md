# Why does a zone's return after a short cut cause a storm?

**This did not cure it;** [feeding](feeding.md) has the later design. Two causes were mended, and the final code still met one storm in three returns. Every audit that finished was clean.

## The problem

I [set out](last-runs-at-scale.md#where-the-16-s-of-a-cut-zone-go) to trace the wait at the cut, with `next.plan` on 198 one-core machines at 25 million points a second.
To fit three cuts into a run, I made them 15 s long in place of 30. All three returns then caused 14 to 24 s of elections, with waits of up to 25 s. Earlier runs had only ever cut once, for 30 s.

## The cut itself

A client that logged each attempt showed three parts, in the first cut. The 45 new leaders were elected within about 0.9 s. The 25 routers beyond the cut said that they were not ready after about 0.7 s, and the last after 1.8.
Each collector has a client of its own, which learns only from its own requests. So about a quarter of the failed attempts were retries that had gone to another router beyond the cut, and lost another half second.

## The return

A build that counted frames by kind showed the same course on each store that collapsed.

1. During the cut, the store leads two groups, and sends 4 MB/s of entries.
2. At the return it sends 14 MB/s, to bring the third replicas up to date. Meanwhile some 90 peers connect again. Its core fills, mostly with the kernel's and the tunnel's work.
3. It gives way to the only other member that is up to date, which then leads three groups, and fills too.
4. Each change of leader makes all 75 routers send their waiting writes again, so a store receives four times the usual bytes. The two pass the groups back and forth.

The counts also showed a bug. Some stores sent no Raft message for half a second, though they received 50. A store holds its messages while it proposes for all its groups, so that they share frames.
It counted the tasks that did so, and sent only when none was left. On a full core those overlap, so the store fell silent, lost its groups, and then sent up to 41 MB at once.

Old entries were also paced less than I believed. The newest 8 MB of each group came from memory, without asking the scheduler. The rest were charged at 8 ms a megabyte, which is an assumption.

## Options

Each figure is one return: the p99 and the longest wait of the requests that began in the next 30 s, in ms. Only rows with the same hosts can be compared.

| Build | Hosts | Returns |
|---|---|---|
| `c833779` | First | Three storms, with a longest wait of 25,087 |
| `c833779` | Second | A storm of over 10 s, in a run that I stopped; 792, 5,529; 682, 3,032 |
| `465f08a`: the first task to end sends everything. A leader with under 15% of its core idle sends a spare follower only 1.25 times its new entries | Second | 239, 1,450; 724, 3,817; 252, 1,719 |
| **`ffe45d9`:** the same, with twice its new entries | Third | 8,628, 21,069; 765, 3,493; 683, 5,328 |

The second row's last two returns were meant to test the cure, but its build had failed. No change was measured by itself.

With 1.25, a full leader's follower takes four times as long to catch up, so its group has two copies for that long. `TestALeaderWithNoRoomLetsAFollowerGainSlowly` forbids that, and I did not loosen it.
I guessed that the other two changes would give most of the gain. The last row does not bear that out, though its hosts were noisier, with waits of a second between faults.
They stay because each has a test that shows the fault.

## What binds, and what to try

A store that leads two groups has little of its core left, and twice the new entries nearly triples what it sends. Giving way cannot help then, since the only taker is as busy. These are untried:

- Let the other follower feed the returning one. It has half the leader's load.
- Do not give way to a member that already leads as many groups.
- Start at 1.25, and rise to 2 while the leader's writes stay prompt.
