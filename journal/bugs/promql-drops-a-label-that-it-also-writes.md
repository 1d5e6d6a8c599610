# PromQL dropped a label that the expression also wrote

**Found by** the tester of answers, a model.

**How it showed.** `sum by (feeder) (load) or label_replace(vector(0), "feeder", "spare", "", "")` gave one sum with no feeder, and no warning. An alert against such a threshold never fired.

**Cause.** A series gets only the labels that its expression names. The list of those left out each name that the expression makes anywhere. That filter was written for the warning about unknown names.

**Fix.** A name that is made is loaded too, if some operation may see the stored label, and the cluster has it in that spelling.

**A wrong first fix** loaded every name that is made. A tester of the fix, a model, found that a meter which had switched feeders then gave two equal series, and that a query's own label needed the cold store.

**Tests.** `TestASeriesHasALabelThatItsExpressionAlsoWrites` and `TestALabelThatIsOnlyWrittenIsNotRead`.

**Cost.** An expression that groups by a label which it makes for only some series asks for the names of the cluster's. If those cannot be read, it is answered with a warning.
