# A recovery loses acknowledged labels

**Found by** a tester who followed the others' leads, a model.

**How it showed.** Two stores failed within a second of an import of labels. After `recover`, with every disk back, queries went by the old labels.

**Cause.** The import was acknowledged once the log had it. A rebuilt group takes labels only from a manifest.

**Fix.** The import puts a manifest before it answers.

**Test.** `TestLabelsAreAcknowledgedOnlyOnceAManifestNamesThem`.

**Cost, and what is left.** One listing and one manifest for each import.
