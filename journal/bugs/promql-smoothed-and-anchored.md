# Smoothed and anchored selectors gave wrong values, and could end a router

**Found by** the tester of the clients (a model).

**How it showed.** `voltage smoothed` was 223.93 between two readings of 230. `changes(… anchored)` used cold means with no warning. With a long `lookback_delta`, `sum(voltage smoothed)` took all the router's memory.

**Cause.** The engine takes both words with no flag, and looks beyond the window for them. The loader knew of neither.

**Fix.** Both are refused.

**Test.** `TestSelectorsThatLookBeyondTheirWindowsAreRefused`.
