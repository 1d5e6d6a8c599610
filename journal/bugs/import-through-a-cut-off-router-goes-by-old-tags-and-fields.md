# An import through a router that was cut off goes by old tags and fields

**Found by** a tester of the fixes, a model.

**How it shows.** Fields and a field tag are added while a router is cut off. An import sends it lines just before the cut heals, and one with a new field is refused as `invalid`. It is a race, seen in one run of three. By reading, a phase can also be stored under the wrong field.

**Cause.** `Service.StageLines` parsed by whatever view the router had.

**Fix.** It parses by a view that control, or else the stores, have confirmed since the request came. An invalid line is final only once control has confirmed those settings, as in a write.
Always asking control was tried first, and stopped imports while that was away. Asking for pledges then needed every store, as a tester of the fixes found.
Most stores of any one group are enough: `TestAnImportGoesOnWithoutControlAndAnotherGroupsStore`.

**Test.** `TestAnImportThroughARouterThatWasCutOffGoesByTheNewSettings`.

**Cost.** One call to control for each request of lines. The command sends strips, which need none.
