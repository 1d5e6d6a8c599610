# A SQL count of hot points failed while the labels could not be read

**Found by** the tester of clients, a model.

**How it showed.** With the cold store away and a new leader of the first group, `sum(voltage)` was answered, but `count(*)` and any read of `summaries` failed.

**Cause.** Those ask `/v1/schema` for the first field or the cold bucket, and that answer also has the names of the labels.

**Fix.** A scan asks with `labels=false`. Only the making of the tables needs those names. Giving an empty list whenever they cannot be read was rejected, since a refresh would then drop their columns.

**Test.** `TestAQueryThatNamesNoLabelDoesWithoutTheLabels`.
