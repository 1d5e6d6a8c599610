# A split waits for as long as all clocks were ahead

**Found by** the tester of what the journal admits, a model. **It is not fixed.**

**How it showed.** All clocks were a day ahead for 15 s, and were mended. A split then took effect a day later.

**Cause.** The horizon follows a jump that all nodes show, and never falls.

**What was considered.** Neither of these was built.

| Option | Why not |
|---|---|
| Lower the horizon to the newest acknowledged stamp | No scheme may appear below a horizon that a router has shown. A paused router or store still holds the old one, so every node and every pledge would have to be called back first |
| Follow a jump only once points bear its time | It helps only if no collector shares the wrong time. A router is not ready until the horizon has reached its clocks, and gets no points until it is ready |

No point is lost or misplaced meanwhile, and status names the wait.
