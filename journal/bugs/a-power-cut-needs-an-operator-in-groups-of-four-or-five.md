# A power cut needed an operator in groups of four or five

**Found by** the tester of replication and control, a model.

**How it showed.** With a control of five, or over three replicas, a power cut that left a zone dark left the cluster in `awaiting_proof`. So did a control with a member that is no store.

**Cause.** Only a group of exactly three stores got the cold store as a standing witness.

**Fix.** Any group does, [beside its members](../the-cold-store-as-everyones-witness.md), and a member with no key asks a store.

**Test.** `TestEveryLayoutHasAProofAfterAPowerCutThatLeavesAMajority` walks the layouts. `TestAPowerCutThatLeavesAMajorityOfOverThreeNeedsNoOperator` and `TestAMemberOfControlWithNoKeyOutlivesAPowerCutThatLeavesAZoneDark` run some.

**Cost.** See that entry.
