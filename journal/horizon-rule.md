# The horizon rule: a lead alone, or pledges

## The problem

With a plain horizon, one number sets two things that pull apart. A change waits one lead, and writes stop one lead after
control loses its majority. We wanted a change in force within 5 s *and* writes through a ten-minute outage of control,
*and* a way off a group that has lost its majority, with no clock in the safety argument.

## Options

**A. The horizon alone** (commit `ace122f`, the tag `baseline`). Built and measured at leads of 4 s and 20 s.

**B. Promises through each group's log.** The design that we started from: a group extends its own bound once all three
replicas have synced a promise, and control needs a fence from any one. We designed it on paper and did not build it. The
promise has to be tied to the Raft membership at the entry's index, new replicas have to inherit it, each group commits an
entry a second during an outage, and a fence needs an explicit outcome from control to lift it.

**C. Pledges** (`2e039f5` and on). The same overlap of "all" with "any one", with three things taken out:

- *The group.* A pledge is a store's statement about all its groups, so nothing goes through a Raft log, and a router or a
  leader works out the bound by the same function.
- *The outcome.* Control cannot commit a threshold below its horizon, so a fence is moot once a view's horizon has passed it.
  It lifts itself. There are no attempt ids, aborts or resolutions.
- *Inheritance.* A new member is simply not a witness below what an old member had pledged when it heard of the new one.

**D. A seven-voter timeline group on the stores.** Not built. It moves the outage instead of removing it: writes stop when
four particular stores are away, and everyone depends on those seven.

## Measured

`go run ./tools/cutover --binary ... --lead ...`: three control nodes, six stores, two routers, 20 batches of 520 points a
second, each read back with a range that reaches past the horizon. Three runs of each, alternately, on 8 cores of an
otherwise idle machine. The ranges are over the three runs.

| | A, lead 20 s | A, lead 4 s | C, lead 4 s (`6628daf`) |
|---|---|---|---|
| Request to in force, longest of 8 | 20.0 s | 4.0 s | 4.0 s |
| Steady p99 | 5.9–6.4 ms | 5.6–5.9 ms | 5.4–13.1 ms |
| Control leader killed: batches refused, p99 | 0, 5.6–6.0 ms | 0, 5.5–6.6 ms | 0, 6.1–12.2 ms |
| All control down 30 s: batches refused, of about 615 | 216–224 | 485–536 | **0** |
| The same, p99 | 10.5–10.8 s | 26.4–26.6 s | **5.9–23.0 ms** |
| Lost group: request to first write | 19.4–19.5 s | 3.6–3.8 s | 3.5–3.9 s |
| Router paused 30 s: longest wait | 30.4–30.6 s | 30.3–30.6 s | 30.6–32.5 s |
| Messages a second from six stores and a router, steady | 1,116–1,124 | 1,126–1,132 | 1,122–1,136 |
| The same, control down | (stalled) | (stalled) | 1,294–1,313 |
| Lines of code for the rule | 0 | 0 | 524 more |

C's worst figures are all from one run in which the machine's virtual CPUs waited 52 s for their host; the other runs waited
under 1 s. In the paused router's row about 410 of 600 batches were sent again under every rule, because the client's
requests timed out.

With all of control down for ten minutes, on a busy machine, C refused none of 12,017 batches and failed no read.

We keep C. While control is up it costs one round of synced fences for each change, and nothing else.

## What went wrong on the way

- **Any member may vouch for a new one.** The first version let a leaving member do it. The model found the hole: a member that
  was already leaving is not needed by views from just before the newcomer, so its pledge bounds nothing. Forbidding all leaving
  members then broke progress with one replica. The rule that holds both ways needs `Member.Since`.
- **A view confirmed by control can judge `future`.** After an outage the confirmed clock is minutes old, so live points were
  refused for good. The simulator hit it in one seed of three. Under A, which predates the fix, 214 to 383 of the outage's
  batches could not be read back in four runs of six; we put that down to the same fault but did not confirm it. Control now answers with what its members' clocks read at that moment.
- **Letting the witness choose the threshold** would save a retry while pledges are in use. It is unsafe with self-lifting
  fences: a fence at a lower time lapses while the scheme can still commit. Control commits exactly the fenced threshold.
- We expected to need floors that follow the stores' own clocks during an outage. They can just wait. The window grows by the
  length of the outage, and no store's clock can make a point too old.

## What it gives up

During an outage every router polls every store twice a second: 3,190 messages a second for each router in a simulated cluster
of 1,000 nodes. A group that lacks a store stops at the horizon until control is back.
