# An import of one field a line ran a router out of memory

**Found by** the tester of limits and guards, a model.

**How it showed.** With 64 fields, a body of 28 MB whose lines had one field each took about 1 GB.

**Cause.** The sorter gave each row a word for every field of any earlier row, and then copied all of a meter's rows twice into columns as wide.

**Fix.** Once that would waste room, rows keep only their own fields. A large meter is sorted by reference, and made into columns 8,192 rows at a time. A body may have as many lines as points, so invalid ones are bounded too.
Four such bodies at once now take the router to 440 MB.

**Test.** `TestARowTakesRoomOnlyForItsOwnFields`.

**Cost.** One more comparison for each imported row. It was not timed.
