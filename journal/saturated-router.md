# A router that is itself the bottleneck

Every overload test so far had run over loopback, where the stores fill first and a refused body costs almost nothing. On separate one-core machines
it is the other way round. At 600,000 points/s a router's own process took a quarter of its core, and receiving 58 MB/s took half: the tunnel, the
kernel and the host.

## The collapse

Nine stores and four routers were offered 2.4 M points/s, close to what the routers could take. After 50 s a short stall left a few hundred batches waiting. Within
20 s the cluster stored a fifth of its load, and it never recovered. The stores were 30% busy. Each router received up to 135 MB/s and passed on 3.

1. Hundreds of uploads filled the link and the runtime's queue, so the stores' answers came seconds late.
2. The lanes took that for slow groups, and the router refused requests. It had to receive each body to refuse it.
3. The client sent each again after 10 ms to 1 s, which kept the link full.

"Refuse early and quickly" assumes that refusing is cheap. Here a refusal cost nearly as much as a success, and a quick one only brought the retry sooner.

## Options

One router and six stores took 400,000 points/s, then 1.0 or 1.2 M/s for 20 s, then 400,000 again, from 640 or 2,000 connections. The figures are thousands of points stored a second, in each 10 s
from the start of the surge until the backlog had gone or the run ended. Each row is one run, on machines of its own. Those differ: some routers carried 1.0 M/s unaided, so the later rows have 1.2.

| Option | Surge, connections | Stored |
|---|---|---|
| As it was | 1.0 M, 640 | 66, 0, 0, 0, 0, 0, 0 |
| Parse in turn; refuse once turns take 300 ms | 1.0 M, 640 | 184, 76, 186, 147, 103, 116 |
| The client sends an empty write first | 1.0 M, 640 | 434, 0, 43, 136, 1, 87 |
| Both | 1.0 M, 640 | 325, 385, 544, 510, 495, 402 |
| Wait in line for up to 2 s | 1.2 M, 640 | 128, 201, 210, 117, 96, 120 |
| … and delay a flood of refusals | 1.2 M, 640 | 627, 517, 407, 612, 522, 683 |
| … and the client asks first, with invitations counted | 1.2 M, 640 | 538, 750, 698, 666, 450 |
| The same | 1.2 M, 2,000 | 156, 198, 245, 435, 499, 575 |
| Asking first, but no refusal delayed | 1.2 M, 2,000 | 14, 0, 16, 10, 1, 50 |
| **All three, and a refused question delayed too** | 1.2 M, 2,000 | 16, 259, 499, 567, 517, 623 |
| The same, with three stores | 1.2 M, 640 | 505, 740, 889, 750, 486 |

The rows from "Wait in line" to "Asking first" are the switches of `c4a1b98`, and the last two are `f0193be`.

- **The line** keeps one thread free for the stores' answers, and shows that the router is what is full. Waiting in it wastes nothing.
- **Delaying refusals** did the most, and needs nothing from the client. It begins only above 16 MiB of refusals a second and core, so a mild overload is still answered at once.
- **Asking first** makes a refusal cost one small exchange in place of 500 kB.

It also helped over loopback, where I had expected it to cost. With 2,000 connections to two cores, three alternating runs stored 829, 1,243 and 1,387 thousand points a second before, and 1,630, 1,678 and 1,639 after.

## Wrong guesses

- I thought that a question was free. 2,000 connections asked 1,500 times a second, which alone filled the core. So a refused question is delayed as its body would have been.
- The first question was answered from the length of the line. When the line was empty, every waiting client was told yes, and a gigabyte arrived at once. The router now counts what it has invited.
- `Expect: 100-continue` looked like the standard way to ask. Go's server closes the connection whenever it declines such a body, so each refusal would cost a TLS handshake. I did not build it.

## What is left

The first wave cannot be asked. With 2,000 connections it still cost 10 to 20 s, while its bytes drained from the network's queues. Small receive windows would bound that wave, but would also slow
every distant collector, so I left them alone. And under overload, service is unfair: a few batches lost every draw for the client's whole 30 s. That was [mended later](restart-and-failover.md#fair-service).

The line for parsing has since become [one fair queue](socket-loop.md#one-queue). The delayed refusals and the questions are part of it.
