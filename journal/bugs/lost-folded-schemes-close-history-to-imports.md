# Lost folded schemes close history to imports

**Found by** the tester of a cluster's long life, a model.

**How it showed.** After `recover` of control, or after a lone control had run on an old disk, imports and corrections of folded time were `too_old` for good. That can be nearly all of three years. The bucket and a survivor's disk both had the schemes.

**Cause.** Control kept a volume only when it folded one step within one incarnation, and never looked for one that it lacked. The importer took a missing volume for time that has no scheme.

**Fix.** Control keeps every volume that a later view has folded out of its own. Each member fetches what it still lacks, from the members' archives, the copies that they have set aside, or the bucket. It folds the whole past anew and compares the hash, so it need trust no source.
That needs no entry in the log, and also mends a cluster that lost its archive under an earlier release. Until then such points get `scheme_unsure`, which is retried.

**Left.** With no cold store and all of control's disks lost, the schemes are gone. Imports of that time then never get a final answer. Only control's log and the import's error say why.

**Test.** `TestFoldedSchemes*` in the simulator, with planted bugs.

**Cost.** A member that lacks a volume reads its whole archive once for each attempt.
