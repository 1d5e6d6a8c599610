# Quantities in random order land in one field

**Found by** the fixer of files, a model, as a limit of [an earlier fix](csv-quantities-with-like-values-land-in-one-field.md). It is open.

**How it shows.** Rows of `czynna` and `bierna` come in random order, with like values. All are stored as the load, and `import` only says that it left their column out.

**Cause.** Unknown quantities are told apart by their values or by a steady pace. This file looks like one quantity with grades.

**Test.** `test/known/csv-quantities-in-random-order-land-in-one-field.py`, which is expected to fail.
