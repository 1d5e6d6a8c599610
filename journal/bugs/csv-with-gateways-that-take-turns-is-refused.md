# A CSV with gateways that take turns is refused

**Found by** a tester of the fixes to files, a model. It is open.

**How it shows.** A spare column alternates between `gw-a` and `gw-b`. The file is refused, as if it had two quantities.

**Cause.** [Quantities with like values](csv-quantities-with-like-values-land-in-one-field.md) are known by just such a pace.

**Test.** `test/known/csv-with-gateways-that-take-turns-is-refused.py`, which is expected to fail.
