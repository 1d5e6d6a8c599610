# A short jump of control's clocks is dated back to a stop

**Problem.** In seed 42 of the trials no scheme could change once the faults were over. The horizon stood 36 hours ahead, though control's clocks had been wrong for only 2.3 s.

**Cause.** Control's leader took its first reading during the jump, and held that all nodes had stopped. After a stop, a jump counts as having lasted since control started, unless most nodes deny it. One store was silent, so the right clocks were four of eight.

**Wrong guess.** I first took it for the known wait after a long jump of many clocks, and looked at the stores' pledges. They had only followed the horizon.

**Fix.** The stores that are heard can deny it too, as they can at any other time. The jump must then really last for 8 s. If it is the stores that come back slow from a real stop, live points wait up to that long.
