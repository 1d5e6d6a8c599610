# A woken router billed by the former kind, and called a new field empty

**Found by** the tester of answers, and two who followed leads, a model.

**How it showed.** Seconds after a change of kind, a router that had been paused gave 1 kWh for 12. PromQL and SQL gave no rows for a field that it had not heard of, and other reads a final 400.

**Cause.** A read of the past needed no confirmed view, and a read of an unknown field asked no store.

**Fix.** Energy confirms the view before it takes the kind. So does any read that names an unknown field, a PromQL selector that could match one, and `/v1/schema`. If that fails, the read gets a 503, PromQL warns, and the schema says `unconfirmed`, for which SQL gives an error.
A tester then cut a router off together with its stores, whose pledges confirmed the old kind. So the rounds that read revocations from the cold store's record now also show such an order, within about 2 s, and energy is then refused there. A side that reaches neither control nor the cold store cannot know.

**Test.** `TestEnergyOfAWokenRouterHasTheNewestReadingsAndKind`, `TestAWokenRouterConfirmsThatAFieldIsUnknown`, `TestNodesThatMissedAChangeOfKindLearnFromTheColdStoreThatTheyDid` and `TestOnlyAConfirmedSchemaShowsThatAFieldHasNoEnergy`.

**Cost.** One round to control for each of those. While control is down and some group cannot pledge either, they wait 3 s.
