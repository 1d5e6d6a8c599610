# A new meter that rested at 0 was billed a wrap

**Found by** the tester of the clients and connectors, a model. No release had it.

**How it showed.** A register with a modulus of 100,000 was exchanged at 62,000, stood at 0 for 17 days, and was billed 38,000 kWh.

**Cause.** A rise across zeros is preferred, and was allowed the rate for all their time. Given time, any fall passes for a wrap.

**Fix.** A wrap across zeros must be plausible in twice the time since the last of them, and in an hour.

**Test.** `TestANewMeterIsNoWrap`.

**Cost.** A register that truly wraps during long false zeros loses the rise up to its modulus, with a break.
