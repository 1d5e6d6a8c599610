# Reading writes in rounds

A collector's request holds about 100 points. Under `net/http` it cost a router 123 to 142 µs, of which the points were about a fifth. The rest was a goroutine woken several times,
a second one to watch the socket, and the kernel's work for each wake-up.

## The design

| Question | Choice | Against |
|---|---|---|
| Who accepts, and does the TLS handshake? | `net/http`. The loop takes a connection over after a write | A loop that accepts would need its own handshakes, timeouts and errors for clients that send one request |
| Who parses a head? | `http.ReadRequest`, once. The loop then compares bytes, and reads only the digits of `Content-Length` | A second parser is a second dialect. A head that changes each time, as with a trace id, pays for `ReadRequest` each time |
| What about anything else? | The connection goes back to `net/http` with the bytes read so far, and returns after two writes | If it stayed there, one `/ping` would make it dear for good |
| How does the loop sleep? | Sockets leave Go's poller for an epoll set of their own. That set rings a one-shot bell in Go's poller, armed only when the loop is idle | In Go's poller, every arrival wakes a thread, read or not. A blocking `epoll_wait` would hold a processor that the parser needs |
| When is a round? | 20, 9, 4 and 1.5 ms before the router's beat. With no beat, at each arrival | A fixed pause would slow the senders that wait for each answer |
| How does it use more cores? | One loop, whose round is shared out when the last took over 2 ms. The queue starts a parser for each 256 KiB that waits | A loop for each core pays its wake-ups on every core |

Generated requests and a fuzzer hold a port with the loop against one without. That found one difference: `net/http` waits for four bytes of the next request, and drops the line ends among them,
but does neither on a connection that is new to it.

## Figures

One router on one core of a busy virtual AMD EPYC, three stores on two, and a small open-loop generator with a connection for each sender. The table gives the router's processor time
for a request, parsing and sending included, in three alternating runs of 2 to 3 s, built without a profile. On loopback the router also pays for the client's side of each answer.

| µs a request | Before (`621a4ec`) | Loop and queue (`7e6d007`) | With the changes below, the new parser, and the day's other work on the router |
|---|--:|--:|--:|
| 100 points, 3,000 a second | 123, 142, 138 | 75, 69, 75 | 60, 68, 65 |
| … with TLS and a token | 147, 141, 145 | 85, 96, 92 | 78, 72, 77 |
| … with gzip | 177, 181, 168 | 98, 89, 102 | 93, 84, 92 |
| 1 point, 12,000 a second | 74, 79, 65 | 27, 28, 30 | 28, 28, 28 |
| 5,000 points, 200 a second | 1,873, 1,630, 1,801 | 1,516, 1,476, 1,546 | 1,205, 1,082, 1,143 |
| A lone writer's median wait, ms | 2.5, 2.6, 3.2 | 2.9, 2.7, 2.8 | 2.3, 2.5, 2.7 |
| Requests a second of 16 senders that wait for each answer | 1,676, 1,677, 1,674 | 2,750, 2,868, 2,574 | 4,236, 4,479, 3,976 |

With one point a request the whole cluster went from 10 to 12 thousand a CPU-second to 21 to 24 thousand, and at 25,000 requests a second it reached 36 and 32 thousand.
With 6,000 connections and 6,000 requests a second, a request took 55 µs, against 118.
Three routers held 40,200 connections, at 22 to 26 kB of resident memory each. Both are single runs, and that generator checks only the answers' status.
`wattshed bench --meters 3000000 --secure --duration 25s --warmup 5s --heat-for 0s --queries 10 --audit-share 0.1`, on three cores, gave 251,000 points a CPU-second against 123,000 for `af08deb`,
once each and with clean audits. That gain includes the beat and the stores' changes.

On an otherwise quiet machine, `wattshed bench --cpu-each --duration 35s --warmup 5s --heat-for 0s --queries 0 --audit-share 0.02` gave these, with three stores and a router on a core each.
Four shapes ran side by side, three times in turn. The router's time includes the start, when all connections are new. All audits were clean. The stores also changed between the two builds.

| | Router, µs a request: `621a4ec` | `2614383` | Cluster, thousand points a CPU-second: `621a4ec` | `2614383` |
|---|--:|--:|--:|--:|
| `--meters 9000000`, with 6,000 connections | 142, 124, 130 | 61, 61, 59 | 320, 425, 409 | 631, 638, 636 |
| … `--secure` | 167, 156, 159 | 84, 85, 83 | 314, 381, 370 | 536, 524, 546 |
| `--meters 15000000 --batch 5000` | 2,047, 1,903, 2,010 | 1,225, 1,203, 1,190 | 552, 791, 752 | 899, 957, 999 |
| `--meters 300000 --batch 1 --connections 2000` | 58, 54, 55 | 22, 22, 21 | 14, 15, 15 | 33, 33, 34 |

With `--secure`, the new build refused over 500,000 points in each run, and its p99 was 0.8 to 1.0 s. In a smaller trial, 6,000 handshakes were runnable at once, and each step of a write waited behind them all.
The port now yields after every eight TLS connections that it accepts. In that trial, refusals fell from over 3,000 requests to none, and the p99 of senders that were already connected from 1.6 to 1.9 s to 214 and 451 ms.
Yielding after each one gave 105 and 120 ms, but would leave a router that queries keep busy with only about a hundred new connections a second. The table was not measured again.

The aim was 30 µs for 100 points. In a profile of the first row, a third is parsing, placing and coding, a fifth is the one `send` of the answer, and an eighth is Go's scheduler.
The loop's reading is a seventh. With one point a request, the two system calls are three fifths.

| Tried, µs for 100 points | Three runs | |
|---|--:|---|
| A round every 5 ms | 70, 71, 76 | |
| Four rounds a beat | 69, 70, 73 | Kept |
| Two rounds a beat | 66, 64, 69 | Under heavy load the last one would miss its beat |
| The loop parses by itself, and wakes no worker | 70, 75, 68 | No gain, and a dear body would stop all reading |
| `TCP_QUICKACK` off, so that the answer carries the acknowledgment | 70, 68, 70 | 3.99 packets a request against 4.11 |

## One queue

A budget for bodies, turns for parsing and a line for questions each guarded one thing, and none knew who was sending. The queue now orders writes by what their connection has lately offered,
and refuses those that have waited a second. Single runs, with senders of 100 and of 5,000 points beside the trouble:

| Trouble | `af08deb` | Now |
|---|---|---|
| Four senders repeat 32 MiB of newlines in gzip | No large write stored | None refused; p99 83 ms |
| 1,100 uploads stall at three quarters | 4 of 16 large writes refused | None refused; p99 197 ms |
| 1,100 idle connections to every port, with 1,024 open files | No write stored | None refused; p99 57 ms |
| 1,000 connections send 5,000 points without pause to one core | 505 and 657 requests a second stored | 719 and 615 |

- I began with fair queueing by virtual time. Its test showed a small write waiting for every flooder whose turn had the same number. Use that halves each second is simpler, and has no such tie.
- At first a round read all that was ready, and 1,000 large bodies kept small writes waiting. A reader now takes 1 MiB of large bodies in a round.
- Memory is taken from the upload that has gone longest without progress, and not from the oldest. On a full link the oldest is the nearest to its end.

A sender is a connection, since addresses mean nothing behind a load balancer. So a flood over thousands of connections, each as modest as a collector, cannot be told from collectors:
beside 1,500 that sent 5,000 points without pause, a sender of the same batches every 3 s had 2 of 13 refused.
And when the stores are what is full, a modest sender is not refused but still waited 220 to 560 ms, behind the points that were already on their way.

## Ending connections

Ending each after 10 to 20 s would put one request in 15 through a handshake and `net/http`. A router that becomes ready now tells the others, and each ends its connections once, 5 to 20 s later.
The view could not have told them: a restart of under 3 s does not change it. A life of 5 to 10 minutes covers a load balancer that notices later than that.
