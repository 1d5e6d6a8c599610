# "If a zone were lost" ignored majorities

**Found by** the tester of the console, a model.

**How it showed.** With two of three stores in one zone, status gave only a share of a core for that zone's loss, which in fact stopped the cluster.

**Cause.** Headroom judged only processor time.

**Fix.** It also names the zone whose loss would take the most majorities, counting the nodes that are down. Memory needs no figure: resting replicas always count, and repair puts no group where it would not fit.

**Test.** `TestFragilityNamesAZoneThatHasAMajority`.

**Cost.** None.
