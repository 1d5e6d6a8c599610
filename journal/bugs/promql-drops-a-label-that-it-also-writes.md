# PromQL dropped a label that the expression also wrote

**Found by** the tester of answers, a model.

**How it showed.** `sum by (feeder) (load) or label_replace(vector(0), "feeder", "spare", "", "")` gave one sum with no feeder, and no warning. An alert against such a threshold never fired.

**Cause.** A series gets only the labels that its expression names. The list of those left out each name that the expression makes anywhere. That filter was written for the warning about unknown names.

**Fix.** A name that is made is loaded too, if the cluster has it in that spelling. It only gets no warning if not.

**Test.** `TestASeriesHasALabelThatItsExpressionAlsoWrites`.

**Cost.** An expression that makes a label now needs the names of the cluster's, as one that reads a label does.
