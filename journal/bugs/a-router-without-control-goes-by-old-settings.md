# A router without control goes by old settings

**Found by** the tester of control and clocks, a model.

**It showed** when a router started while control was away. It stored a phase under the wrong field, and refused points as `too_old` by an old `--max-age`.

**Cause.** It went by the view on its disk until it asked for pledges. And any view could call a point too old, though the limit can rise.

**Fix.** A router that control does not answer first takes the view of up to eight stores. Its `too_old` is final only once control has confirmed the limit.

That left a router which was cut off together with the stores. It cannot know of a change, and refusing every line with an ignored tag would stop Telegraf whenever control is away. So control narrows the rules only while most stores of each group report, and the command succeeds only once they have the change. A leader that has not heard from control asks for a retry of the points beyond its age limit.
A tester of that fix, a model, found that this did not hold for a limit at the late window, where no point reached the path of late ones. Now they do while control is silent.

**Tests.** `TestARouterThatStartsWithoutControlDecidesNothingByOldSettings`, `TestATagChoosesFieldsOnlyOnceTheStoresCanHearOfThat`, `TestALeaderWithoutControlRefusesNothingForGoodByItsAgeLimit`, `TestALeaderWithoutControlRefusesNothingForGoodByALimitAtTheLateWindow`.

**Cost.** While control is away, a point that is too old gets a retryable refusal, and the first write after a rest can wait 0.4 s longer. Narrowing the rules takes about a second, and fails while a group lacks its majority.
