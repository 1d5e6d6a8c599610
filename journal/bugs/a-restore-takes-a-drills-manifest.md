# A restore or a rebuilding took a drill's manifest

**Found by** seed 2000910153, and by the tester of proofs, a model.

**How it showed.** A restored or rebuilt group served a drill's test points as real. Or `restore` named objects as missing that had rightly expired.

**Causes.** A group with no data wrote no manifest, so a drill's was the only one in its folder. And a drill that went on from a stopped cluster's last manifests looked like that cluster's own later state.

**Fix.** A group writes manifests for as long as its folder has another history's. A history ends where another site went on from it, unless an operator has made that site [the home](a-timer-makes-a-drill-the-cluster.md). A folder that only another site has written to counts as a second history too. So `restore` asks, and `--site 0` works.

**Tests.** `TestARestoreTakesNoDrillsManifestForAGroupWithNoData` and `TestARestoreAsksWhetherACopyThatWentOnFromTheLastManifestsIsADrill`.

**Cost.** The bucket of a cluster that has moved needs `--site`, until its home is named.

**What is left.** A cluster that was lost under an earlier release has written no such manifest. A drill at its own addresses is then still taken for an empty group's history.
