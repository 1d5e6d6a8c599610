# Correcting one field spoiled the energy of another

**Found by** the tester of the record of clients' requests, a model.

**How it showed.** Only the voltages of a cold hour were corrected, at their own timestamps. The energy of `load` fell from 2 kWh to 0.4, and was `estimated` for good.

**Cause.** A bucket is cut into parts where a field's 0 meets its -0. The correction lacked that field, so it had other parts. The two were then added up into one row, which has no flows.

**Fix.** The new points are cut where the stored ones were, and the rows of the omitted fields are copied unchanged. A bucket that was spoiled says `estimated`, and a replace with all its fields mends it.

**Test.** `TestACorrectionOfOneFieldKeepsTheFlowsOfAll`.

**Cost.** A leader copies each imported cold point once more. If the corrected field has both zeros within one stored part, PromQL may give the other zero, as it did before.
