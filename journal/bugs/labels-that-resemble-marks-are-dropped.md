# Labels that resemble marks were dropped

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** The labels `NAT` and `Nan` were dropped.

**Cause.** The marks of pandas ignored case.

**Fix.** They must match exactly.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime` fails without it.

**Cost.** None.
