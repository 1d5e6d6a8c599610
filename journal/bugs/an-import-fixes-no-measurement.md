# An import fixes no measurement

**Found by** the tester of the clients, a model.

**It showed** as electricity, gas and water in one series, after imports into a new cluster.

**Cause.** An import took the first name for its own copy of the settings, and never told control.

**Fix.** The router claims the name at control before it stages lines. The command sends strips, so it names the measurement to `prepare`. Series that have merged stay so.

**Test.** `TestAnImportFixesTheFirstMeasurement`.

**Cost.** Two calls to control, once.
