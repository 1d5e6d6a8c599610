# An abandoned delete erased later readings

**Found by** a tester that followed the others' leads, a model.

**How it showed.** A delete hung at a paused router, was interrupted, and was run at another. The router woke, and erased the 20 readings that had been acknowledged since.

**Cause.** "The present" was the moment at which the request reached control.

**Fix.** It is the time of the request's [ticket](a-paused-router-repeats-an-old-order.md), and a delete that arrives after its own end is refused. So is a delete or a replace that an import has overtaken.

**Test.** `TestADeleteUpToThePresentLeavesLaterReadings`, which fails without the fix.

**Cost.** A delete up to the present must reach control within 4 s of its ticket.
