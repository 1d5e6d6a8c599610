# Energy omitted a register whose meter sent only other fields

**Found by** the tester with a record of clients' requests, a model.

**How it showed.** By prefix, three adjacent ranges gave 8, 0 and 8 of a rise of 24 kWh, with no mark. Naming the meter gave 8 in each.

**Cause.** The search for silent registers took a last row that lacks the field for a reading other than 0.

**Fix.** It now sums the field for those meters, backwards in ever longer stretches, until each has shown a reading. It does so after the range too, so a meter that never has the field is not named.
Calling them all silent would pass the limit of 8,192 in any fleet that sends its voltage more often than its register.

**Test.** `TestARegisterIsSilentThoughItsMeterSendsOtherFields`.

**Cost.** One more read of two hours for most such meters. One that never has the field is read from the range's start up to the present. If that takes over 8 s, the answer says `estimated`.
