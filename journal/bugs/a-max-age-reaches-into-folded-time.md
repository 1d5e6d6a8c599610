# A max-age reaches into folded time

**Found by** the tester of a cluster's long life, a model.

**How it showed.** `settings` took a longer hot retention and `--max-age` with no question. Points of two minutes ago were then `too_old`, as "behind cluster time by more than 1h".

**Cause.** A router cannot place a point under a folded scheme. The check of `--max-age`, and the refusal's text, knew only of cold time.

**Fix.** `settings` refuses a `--max-age` that reaches folded time, as it does for cold time. A refused line names the true cause, and the cure, which is an import.

**Left.** Writes still cannot go there. That ends by itself once the longer retention has passed.

**Test.** `TestAMaxAgeThatReachesFoldedTimeIsRefused`.

**Cost.** None.
