# An old meter's final reading was spread past its exchange

**Found by** the tester who followed public reports, a model.

**How it showed.** An exchange in a gap showed 600 kWh by 28 October. October's bill had 420, unmarked.

**Cause.** A step was spread evenly over its whole time, exchanges or not.

**Fix.** If a row's edge cuts such a step, each register's part is spread over its own side, and judged by the hold by itself. If one side goes against the whole, the step is spread as before, and marked.

**Test.** `TestAnExchangeFixesTheRegisterAtItsInstant`.

**Cost.** None.
