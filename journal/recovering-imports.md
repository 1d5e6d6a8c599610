# Recovering what is not a written point

**The problem.** Imports of cold time, labels and exchanges are edits of a catalog. Recovery was built for points, so two old disks [dropped an import](bugs/two-old-disks-drop-an-import-of-history.md) and [undid tables](bugs/two-old-disks-undo-labels-and-exchanges.md) in silence.

Each is acknowledged only once a manifest names it. So the bucket is complete evidence, and a member's copy is a second and quicker one. These options were weighed on paper, but for the last of the first table.

| What shows that an import was forgotten | |
|---|---|
| Any such edit in a copy's last entries | A power cut during a commit leaves one that was never acknowledged. That would declare a false loss, or refuse sound labels, after an ordinary fault |
| **The edits that the copy knows to be committed, and the manifests** | Chosen |
| A new record of the doubt in the log | It needs a new format, and a leader must have seen the manifest first. The lineage already says when the group can have forgotten |
| A manifest after a blind leadership | Built first. It misses a third store that ran on without the import, so any leadership that is not seamless counts |

| How a table comes back | |
|---|---|
| Name the other history's file in the catalog | Its intent may be from before the histories parted. A sweep by an earlier catalog may then delete it, since what is dead once is dead for good |
| **Mark it as missing, then copy the file as the next version** | Chosen. Both edits exist in cluster format 5, the copy is read back, and the mark is in the log for every later leader |

A manifest alone may be a drill's. The first version, in `d3fd603c`, took its tables once no rival had shown itself. But a drill at the cluster's own addresses, with its control down, looks exactly like a rollback, so that guess could serve a drill's labels. Control now lists such versions as an order that it lacks, and the operator takes or drops it.

Imported points are declared lost, and not taken back. The group may have rewritten the same window since, and summaries cannot be compared point by point. Repeating an import does no harm, so the operator has a cure.
