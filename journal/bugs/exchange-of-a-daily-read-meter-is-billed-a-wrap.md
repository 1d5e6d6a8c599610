# The exchange of a meter that is read daily was billed a wrap

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A register went from 98,000 to 4 in a day, and was billed 2,004 kWh with no break.

**Cause.** A wrap was allowed the rate for the whole step.

**Fix.** One that is not plausible in an hour must be under four times as fast as the step before it.

**Test.** `TestANewMeterIsNoWrap`.

**Cost.** A true wrap of that size after a quiet step is a break. An exchange within an hour's rate of the modulus cannot be told from a wrap.
