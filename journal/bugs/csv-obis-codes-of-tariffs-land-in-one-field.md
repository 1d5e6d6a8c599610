# Rows with the OBIS codes of tariffs landed in one field

**Found by** a tester of the fixes, a model.

**How it showed.** A CSV column had the codes 1.8.1 and 2.8.1. The import stored imported and exported energy in one field, and exited 0.

**Cause.** Of the short codes, only 1.8.0 and 2.8.0 were known, lest a firmware's version pass for one.

**Fix.** Any code of a register, a demand or a present value counts, in each spelling, unless its heading speaks of versions. Codes of other forms come under [the rule of paces](csv-quantities-with-like-values-land-in-one-field.md).

**Test.** `TestSeriesOfOneMeterAreToldApartWhateverTheyAreCalled`.

**Cost.** Versions such as 3.8.1 and 3.8.2 under an unknown heading need `--column field=none`.
