# A store that routers could not reach kept its groups

**Found by** the tester who checked the record of requests, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Another store kept restarting | The planner dropped all blame for 10 s after any store left or returned | In that time it still counts silence, and acts on 6 s of it if the store has CPU to spare | `TestAStoreThatKeepsRestartingBlocksNoHandover` |
| Stores had changed their addresses | A router never forgot an address, so the waits at dead ones became its usual wait | It forgets the addresses at which no node is up | `TestStoresThatAreGoneDoNotSetWhatARouterTakesForAUsualWait` |

Both tests run in the simulator, and fail without their fix. Neither fix costs anything.
