# A router without control goes by old settings

**Found by** the tester of control and clocks, a model.

**It showed** when a router started while control was away. It stored a phase under the wrong field, and refused points as `too_old` by an old `--max-age`.

**Cause.** It went by the view on its disk until it asked for pledges. And any view could call a point too old, though the limit can rise.

**Fix.** A router that control does not answer first takes the view of up to eight stores. Its `too_old` is final only once control has confirmed the limit. Still open: a router that is cut off together with the stores reads lines by the rules that they all last heard of, and a leader judges age by its own view.

**Test.** `TestARouterThatStartsWithoutControlDecidesNothingByOldSettings`.

**Cost.** While control is away, a point that is too old gets a retryable refusal, and the first write after a rest can wait 0.4 s longer.
