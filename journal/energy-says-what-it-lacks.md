# Energy says what it lacks

A bill was short with no sign if a meter died, was away for days, or had fallen silent before the range. Only `meters` showed the first two, and nothing the third.

## What warns

| Rule | Outcome |
|---|---|
| Any time that no reading covers | Every range that begins before a meter's first reading, and every one that reaches the present, would warn. So would a join with customers who have no meter yet |
| A row of zeros for each silent meter | SQL would bill 0 kWh as a fact. Not built |
| Time after a meter's first reading, but for the last hour | Taken |

The end of a range needs no search: whether the meter returns or not, the time is missing. Its start does, to tell a new meter from one that returns.

## Finding the silent

| Way | Outcome |
|---|---|
| Stores join the labels with their scan | A meter that has moved is silent in one group and heard in another, so each would need a note. It also finds no unlabelled meter. Not built |
| List the meters heard, and then the others, as the search for silent totals does | That holds every id, and gives up at 131,072 |
| One listing of last readings with the sieve of `/v1/silent`, which stops at the fourth | Taken. It holds nothing, and a large fleet ends it soonest |

A listing costs by its cold time, so a cold range looks back only for its own length. A meter with no labels that died earlier is not named. The range in which it died does warn, so no meter leaves consecutive bills in silence.
The first version missed a meter that still sends other fields, and a listed one that had died before hot time. A tester found both. A bill or a list now follows the field back for those, which a sum over a fleet could not afford.

These are milliseconds from `tools/energycost.py`, in one run each on four cores of a busy machine, so only their size counts. No meter is silent, which is the dearest case.

| 4,000 meters every 15 minutes | Register, `8f602b28` | Now | Power, `8f602b28` | Now |
|---|--:|--:|--:|--:|
| A hot hour, 100 meters | 5.1 | 6.1 | 2.2 | 3.8 |
| A hot hour | 42 | 38 | 12 | 21 |
| A hot day | 61 | 69 | 20 | 27 |
| A cold day | 158 | 147 | 55 | 41 |
| 27 cold days | 863 | 1,097 | 331 | 415 |

A range within the last hour, as in a heatwave, makes no listing.

## A third verdict

A new verdict would have needed a new cluster format. A link's `Guessed` says as much, once each guessed reading is one step: a single guessed step has a guessed reading, and several have real ends.
Marking 96 readings around every guessed step was weighed and dropped. It would mark three hours of a sound exchange that one bucket cannot split into import and export.

## What the listing broke

A tester found that one meter's bill then waited 3 s beside large reports, and warned. The listing took its memory where those wait to grow. The small reads that serve a report now begin in the small queries' share if that has room, and 134 bills took under 0.1 s each, where 10 had taken up to 2.8 s.
A bill of listed meters also waited for a hung cold store, for labels that it does not need. It no longer reads them. A hot bill by prefix still waits 3 s and warns, if the stores have not cached them.
