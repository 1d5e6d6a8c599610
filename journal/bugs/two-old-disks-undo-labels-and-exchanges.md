# Two old disks undo labels and exchanges

**Found by** testers who followed the other testers' leads, models.

**How it showed.** Labels or exchanges were imported while control was down, and two stores then went back to older disks. With the third back whole, the older version was served unmarked, so a bill of 35 kWh was 8.
If control did know of the import, reads by label failed for good although the bucket had the file, and the sweep later deleted that file.

**Cause.** Only control's record could show that a group lacks a version. Salvage and the search for forgotten histories looked only at points. Only a rebuilt group ever took a file from a manifest.
A damaged file keeps all older objects from the sweep, but the one that stands for a missing table has revision 0, and so kept nothing.

**Fix.** A salvaged copy tells control of its committed versions, and an operator is asked about those that only a manifest shows. The group then commits a missing table. A chore then finds the file in the bucket's manifests, and commits a verified copy as the next version.
That also mends a cluster whose table is missing already. An import looks for forgotten histories before it makes a version, so it cannot build on an outdated one. While a table is missing, the sweep keeps all files of tables and all foreign manifests.

**Not mended.** A cluster that lost a table in silence under an earlier release has written manifests since. Nothing tells its lost history from a drill's any more.

**Test.** `TestForgottenTables*` in the simulator, and `TestTheSweepKeepsWhatMayLeadToAMissingTable`, with planted bugs.

**Cost.** One more listing of manifests for each import of a table. The version's number rises by one when a table comes back. If only the bucket shows the import, reads that need tables fail until the operator has chosen, who is asked after three manifest periods.
While a group is unverified and the cold store is away, it refuses its tables. That refusal was at first one to retry, so energy took 8 s, as a tester found. It is now final.
