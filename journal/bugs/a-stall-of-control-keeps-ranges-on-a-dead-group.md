# A stall of control kept ranges on a dead group

**Found by** a rerun of the script of [an earlier bug](74-control-and-evacuation-past-a-cut.md) on a very busy machine. `c330190e` has it too.

**How it showed.** A group lost two of its three stores. Every scheme that would have moved its ranges failed for want of a fence, so its meters got 503 until a second store returned.
That script did so once, and held in 12 reruns. A pause of control for 2.2 s just after the deaths shows it on both versions.

**Cause.** A store that misses three renewals of the horizon offers its peers a deposit. It counted the offer to a dead peer as one that might have arrived, and could never withdraw it. So it never fenced alone.
The logs of the first run were not kept, so that this was its cause is inferred from the like symptoms.

**Fix.** A store whose deposit is withdrawn first reads the peer's box, and makes the offer only after an answer. A read changes no box, so the withdrawal stays true.

**Test.** `TestAStoreFencesAloneIfItsPeersDiedBeforeControlFellSilent` fails without the fix.

**Cost.** One more round trip to each peer when control falls silent.

**What is left.** Peers that die while they hold a deposit still keep the survivor from fencing alone, as they must.
