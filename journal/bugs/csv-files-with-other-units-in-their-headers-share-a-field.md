# Files with other units in their headers shared a field

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** Files in kWh and in Wh shared a field.

**Cause.** Units in headers were not compared.

**Fix.** Those of power and energy are.

**Test.** `TestFilesMustAgreeInTheUnitsOfTheirHeaders` fails without it.

**Cost.** None.
