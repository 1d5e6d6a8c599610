# An import through a router that was cut off goes by old tags and fields

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** Fields and a field tag are added while a router is cut off. An import sends it lines just before the cut heals, and one with a new field is refused as `invalid`. It is a race, seen in one run of three. By reading, a phase can also be stored under the wrong field.

**Cause.** By reading: `Service.StageLines` parses by the view that it has. Unlike a write, it neither confirms an `invalid` nor checks the rules again.

**Test.** `test/known/import-through-a-cut-off-router-goes-by-old-tags-and-fields.py`, which is expected to fail.
