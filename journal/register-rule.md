# The rule for registers, on a million meters

Each change to the rule for false readings had caused a regression. So `internal/storage/energy/fleet_test.go` makes meters of 22 families, and knows what each truly counted. They report every 15 s to once a day, draw 0.1 to 40 kW, and have 4 to 8 digits.
The table has 50,000 of each, by the rule of `92b87c6e` and by the one after the fixes to [wraps](bugs/true-wrap-after-a-quiet-day-is-dropped.md), [sessions](bugs/counter-that-resets-with-each-session-loses-small-ones.md), [slight falls](bugs/return-from-a-slight-fall-counts-as-energy.md) and [hours](bugs/cold-hours-hide-a-registers-return.md). The troubles are far more frequent than in a real fleet.

| Family | Wrong with no mark, hot | The same, from cold hours | Wrong, hot | Error, kWh | Marked |
|---|--:|--:|--:|--:|--:|
| sound | 0 | 0 | 0 | 0 | 0 |
| new | 0 | 0 | 0 | 0 | 0 |
| false zeros | 0 | 0 | 0 | 0 | 0 |
| new, false zeros | 7 | 7 | 7 | 678 | 0 → 796 |
| exchange | 0 | 0 | 0 | 0 | 0 |
| exchange, false zeros | 0 | 0 | 0 | 0 | 0 → 12 |
| wrap | 0 | 0 | 0 | 0 | 0 |
| wrap, quiet days | 820 → 0 | 820 → 0 | 820 → 46 | 598,593 → 36,252 | 0 → 820 |
| wrap, false zeros | 3,652 → 38 | 3,652 → 38 | 3,652 → 369 | 3,265,443 → 388,637 | 0 → 3,614 |
| wrap, garbage | 5,402 → 3,177 | 5,407 → 3,182 | 5,503 → 4,071 | 1,443,545 → 570,896 | 148 → 2,493 |
| modulus, garbage | 609 → 204 | 609 → 204 | 627 → 405 | 513,858 → 302,658 | 18 → 444 |
| modulus, exchange | 253 → 169 | 253 → 169 | 262 → 281 | 344,486 → 284,207 | 9 → 1,364 |
| modulus, exchange, rest | 108 → 29 | 108 → 29 | 116 → 53 | 148,777 → 35,287 | 8 → 5,697 |
| sessions | 40,156 → 1,317 | 40,156 → 1,317 | 45,447 → 31,700 | 64,019 → 43,722 | 5,291 → 44,130 |
| sessions, false zeros | 39,586 → 628 | 39,586 → 628 | 45,317 → 34,370 | 64,606 → 44,516 | 5,731 → 47,449 |
| daily reset | 107 | 107 | 625 | 1,532 | 518 |
| daily reset, false zeros | 663 → 653 | 663 → 653 | 1,120 → 1,246 | 51,828 → 52,157 | 457 → 5,381 |
| set back | 7,274 | 7,271 → 7,272 | 7,421 | 24,855 | 147 → 26,644 |
| slightly low | 24,748 → 255 | 24,732 → 255 | 24,748 | 74,271 | 861 → 26,785 |
| low | 0 | 0 | 0 | 0 | 49,999 |
| low, garbage | 863 → 0 | 3,770 → 0 | 863 → 0 | 4,560 → 0 | 49,136 → 49,999 |
| low, much garbage | 864 → 0 | 4,803 → 0 | 867 → 3 | 4,941 → 6 | 49,135 → 49,999 |

No family has more hot answers that are wrong with no mark. From hours, `set back` has one more. Two families have more wrong values, and the added ones are marked: `modulus, exchange` and `daily reset, false zeros`. Their readings can be those of a true wrap and of a true session, so a rule that counts those must miscount these.
A later mend for equal, long and large sessions was run on 10,000 of each family. It made no further value wrong, and left 165 sessions unmarked for 253. It marks far more small registers that send false zeros in a row: 5,644 new ones for 147, and 5,203 that are reset daily for 1,052.
Most of the errors in `set back` are falls within the slack, which count as negative energy by design.

Another 16,000 troubled registers were each asked for 24 random ranges, hot and cold, and held against the tests' oracle. Seven differed before and two after, in cold rows that say `estimated`.
For that search the oracle left a row unmarked if it only covers the time of a return across zeros, as the product does.
