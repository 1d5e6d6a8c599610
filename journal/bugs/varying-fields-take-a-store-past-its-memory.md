# Readings whose fields vary took a store past its memory

**Found by** the tester of limits (a model).

**How it showed.** A cluster had 64 fields and stores of 1 GiB. One sender delivered 2 million readings with 3 fields each, chosen at random. In some runs a store took 1,080 MiB, and in others 500.
Under three times that load it ended by refusing every write, and took 1,171 MiB.

**Cause.** There were two.

1. The points of all but 16 sets of fields share one layout, of about 17 words. While that was being learnt, each point that did not suit it got a plain frame for its own set of fields.
   A memtable has 256 frames. If those went first, the learnt layout got none, and every later point was a plain row of all 64 fields: 65 words.
2. A page of 64 meters is given room for all of them when its first point comes: three rows each, or what they needed in the last memtable. One entry of scattered points opens nearly every page.
   So it took up to 600 MB at once, and Apply is held back only between entries. A new memtable could be full after a few thousand points.

**Fix.** A point that suits no layout takes the plain frame of its learner's fields. The shared learner outlasts a flush, as the others do.
A guessed room is at most 24 words. A page that is opened while the memtables have no room left gets one word for each meter, and its rows take only what they need.

**Test.** `TestPointsWhoseFieldsVaryStillGetALayout` and `TestAFewPointsTakeLittleMemoryOnceThereIsNoRoom`. The script held in four runs of four, with 465 to 637 MiB.

**What is left.** Such a point still takes 165 bytes, where one with fixed fields takes 8. Rows that name their own fields would need a new format of runs.
Under three times the script's load the stores took at most 929 MiB, and 90,000 to 490,000 points a second. One of the modest sender's 283 writes was refused as `overloaded`.
