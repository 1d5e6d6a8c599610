# A quick repeat of a settings order shows later settings

**Found by** a tester who checked a record of requests, a model. It was seen once in six runs.

**How it showed.** A change of settings timed out, and was sent again 20 ms later under the same ticket. That answer listed the measurement `r`, which the cluster had fixed meanwhile. Later repeats gave the first answer, with none. The order took effect once.

**Cause.** A router that has yet to see the receipt answers from its own view, though control takes the order for a repeat.

**Fix.** Every attempt answers from the receipt. `test/fixed/quick-repeat-of-a-settings-order-gets-another-answer.py` holds two attempts on their way to control.
