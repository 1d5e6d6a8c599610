# What still makes an overload outlast its cause?

The known issues' scripts ran again after [the fix of probes](bugs/a-slow-follower-is-sent-its-backlog-many-times.md), on a machine that other work kept full. That makes every figure here noisy.

## Catching up after a stop of all nodes

The suspect was the ramp: a few fresh points make the fleet's count as backfill, and slow calls shrink its share. **The profile says otherwise.** While senders caught up, the stores' cores were 97% full.
The script's "60% busy" leaves out the kernel's interrupts, which take another 7 to 20% of each core. Looking up overtaken points took a tenth of a store's own time, and sending and receiving over a third.

| Build | Million points/s | Stores busy before | Lag 15 s after the start, and 35 s later, s |
|---|--:|--:|--:|
| `8f602b28` | 0.90 | 61% | 18, 16 |
| With the fix of probes | 0.96; 0.90 | 66%; 56% | 20, 18; 18, 9 |
| `a8886a70`, which also sends followers fewer bytes | 0.90; 1.00; 0.90 | 50%; 55%; 56% | 14, 0; 13, 0; 15, 0 |

In the last three runs the stores took more than the fleet's rate in every 5 s, until it had caught up. So cheaper points did that, and the ramp is unchanged. No run of that build was over 56% busy. It had [the glossary](bytes-sent.md#measured-on-separate-machines-and-removed), which has since gone, so the issue stays open.

Live writes still miss the gate meanwhile. The longest in each 5 s was 0.23 to 0.76 s. They wait behind the old points in a full group's log, and only a leader that orders its calls by class could end that.

## Retries that overtake each other: open

| Build | Goodput against the capacity | A modest sender's longest wait, s |
|---|--:|--:|
| `8f602b28` | 0.86, 0.93, 0.87 | 0.93, 0.59, 0.64 |
| `eedfbe0d`, alternating with it | 0.98, 0.84, 0.76 | 0.62, 0.60, 1.03 |
| `d5e6bbf3`; `a8886a70` | 1.01; 0.86 | 0.69; 0.60 |

The goal of 0.95 is missed. In most runs the rate falls in the 5 s in which overtaking begins, and then a sixth of the points are overtaken. In the best run their look-ups took a ninth of a store's own time.
I did not profile a bad run, and changed nothing.

## Answers after 4 s: not seen

Three floods with faults at `d5e6bbf3` kept every promise. Nothing was changed for that, and earlier runs failed only now and then, so the issue stays open.

## The simulated overloads

At `a8886a70`, seed 112 of 168 failed. A leader took its full peers for a choked link, and gave them its leads. `4dbc0ee8` mended that.

After it, goodput is at least 0.97 in all 168, but seeds 37 and 70 fail: a modest write takes 1.69 and 1.15 s. On an earlier build both moved a lead at the onset, in seed 37 to a full member.
`decide` doubles a crippled leader's delay, and `relieves` then takes 0.55 s for a stall of over a second. Giving it the plain delay ended both moves on that build. That has not been tried on the present one.
