# Energy omits a register whose meter sent only other fields

**Found by** the tester with a record of clients' requests, a model. It is open.

**How it shows.** By prefix, three adjacent ranges give 8, 0 and 8 of a rise of 24 kWh, with no mark. Naming the meter gives 8 in each.

**Cause.** `eachOffZero` takes a last row that lacks the field for a reading other than 0. So the meter does not count as silent.

**Test.** `test/known/energy-omits-a-register-whose-meter-sent-only-other-fields.py`, which is expected to fail.
