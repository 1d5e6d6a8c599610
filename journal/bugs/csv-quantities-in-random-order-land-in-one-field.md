# Quantities in random order land in one field

**Found by** the fixer of files, a model, as a limit of [an earlier fix](csv-quantities-with-like-values-land-in-one-field.md). It is open.

**How it shows.** Rows of `czynna` and `bierna` come in random order, with like values. All are stored as the load, and `import` only says that it left their column out.

**Cause.** Unknown quantities are told apart by their values or by a steady pace. This file looks like one quantity with grades.

**Attempt.** `areSeries` also took two cells for two series if they changed often and their values did not overlap. That refused the script's file. But it missed the same file once the values overlapped, as real ones do.
And it refused two ordinary files that are read rightly: one with a column `heater` of `on` and `off`, and one with a `band` of `low` and `high`.

**Why no rule can do it.** Write `on` for `czynna` and `off` for `bierna`, and the file is a true series of loads with a note. Only the meaning of the words differs, and both files call their values `load`.

**Test.** `test/known/csv-quantities-in-random-order-land-in-one-field.py`, which is expected to fail.
