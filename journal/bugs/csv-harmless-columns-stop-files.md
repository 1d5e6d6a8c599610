# Harmless columns passed for directions or channels

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** Columns of states, firmware, types of meter and signal strength stopped files.

**Cause.** A name or a word sufficed.

**Fix.** Directions must differ within a meter. Numbers that may be measurements must overlap in time, as channels do.

**Test.** `TestAHarmlessColumnStopsNothing` fails without it.

**Cost.** None.
