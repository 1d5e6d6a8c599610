# An answer has one moment

Testers got wrong answers beside imports and from routers that had been paused. Each plan looked at the labels, the view and the clock anew, and took the view for current.

## Labels and exchanges

The request's context carries an instant, which the first plan that needs the files fills. A read that needs none still never asks the first group.

A SQL scan makes several requests, perhaps to several routers. This was a scan of 25,000 meters, beside three imports a second.

| Way | Outcome |
|---|---|
| An answer states its basis, and the scan fails if two differ | No answer was wrong, but in 20 s only 3 succeeded, and in another run none. A fleet's bill would fail at any import |
| A request names the files | A client would name objects in the bucket. Not built |
| A request names the version, which the first group's leader remembers for an hour | Taken, with the first as its check. A new leader, an older program and a token that is limited by labels give the current version, and the scan then fails |

## The view

| Way | Outcome |
|---|---|
| Confirm the view only when a search passes its horizon, and take the new horizon for the end | Wrong. Stores with pledges take points beyond any horizon that one router knows, as when control and one unrelated store are down |
| A store refuses a page whose kind is not its own | Either side may be the older one, and a request does not say which. A store that is cut off from control would refuse all energy |
| Confirm first, for all of the meters' time, and use the horizon only as a hint | Taken. `Covering` asks control, or else just the stores of those meters, and catches up with them. That brings kinds and fields too |

The last costs a round to control for energy of the past. Rounds are shared among a router's queries. The reads that serve one answer then need no further round.

If nobody confirms the view, energy is still given, marked and with a warning, since reads must go on while control is down.
