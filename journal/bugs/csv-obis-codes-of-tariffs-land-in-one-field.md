# Rows with the OBIS codes of tariffs land in one field

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A CSV column has the codes 1.8.1 and 2.8.1. The import says that it leaves the column out, stores imported and exported energy in one field, and exits 0.

**Cause.** By reading: `flowWord` knows only the codes 1.8.0 and 2.8.0.

**Test.** `test/known/csv-obis-codes-of-tariffs-land-in-one-field.py`, which is expected to fail.
