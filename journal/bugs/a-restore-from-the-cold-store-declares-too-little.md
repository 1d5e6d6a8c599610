# A restore from the cold store declared too little

**Found by** the tester of the operator's tools, and the tester of what the journal admits, both models. Two of the three cases were listed as outside the promises.

**How it showed.** Complete answers of a restored cluster lacked an import of hot time, the late points of a `--max-age` that had just been raised, or points that fast clocks had let in.

**Cause.** The restore inferred what the cluster could have taken after its last manifests: no closed time if their settings refused late points, and nothing beyond the present. But edits ignore that setting, settings change, and clocks can be wrong.

**Fix.** It infers neither. The loss runs from where cold time ends, and has no end until it is accepted. It follows the meters to whatever group they move to.

**Tests.** `TestARestoreDeclaresAnEditOfAClusterThatTookNoLatePoints` and `TestARestoreDeclaresPointsThatWrongClocksLetInWhereverTheirMetersMove`. The trial no longer excuses points of wrong clocks.
Two tests had turned late points off so as to see a narrow loss. They now run on the defaults, and check the stated time and the missing block's own loss.

**Cost.** Reads of live points say `lost` until `recover --accept-loss`, which is a step of every such restore.
