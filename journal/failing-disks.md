# Repair that does not need the failing disk

Five known issues had one cause: the cure had to run on the disk that was failing. The plan was one rule, that such a store says so and is replaced like a dead one. That was not enough.
Two of the five scripts have three stores and no spare, and their disks are sound but for one block. So there are three steps, of which replacement is the last.

| Trouble | Before | Now |
|---|---|---|
| A group's folder cannot be listed | The replica never opened | The folder is renamed, and the files are copied again. ext4 renames a damaged folder within its parent without reading it |
| A whole segment of the log, or its folder, cannot be read | The node never started | The log is renamed, and the node rejoins as after a lost log |
| No file of a replica can be read, or the renaming fails | It copied for ever | `disk_failing`. The store counts as away until it reads back a new file, and is replaced |
| A full store is needed again, and is sent its backlog | It took the disk's last byte | It takes the backlog only if all of it should fit |
| A replica has had no room for the repair delay | It stayed behind | It moves to a store that has room. A lone damaged replica starts again there |
| A restore's newest points fit, but not beside their block | Nothing was ever sealed | `restore` refuses, and says how much room it needs |

**When may a node give up what it cannot read?** A read error may pass, and may be on all three stores at once.

| Test | Outcome |
|---|---|
| Another file of the disk can be read | Not built. It shows that the disk works, and not that another copy exists. A young group has all its points in the log |
| Sift the log around the unreadable segment | Not built. The same code serves salvage, which must not take a passing error for a hole |
| **Each of the node's groups has a leader that a majority confirms, and no loss is known** | Kept. Two nodes of a group cannot both pass it. The folder is only renamed, and goes once the node has caught up |

**A restore is not refused for its sealed blocks.** Those can stay in the source and go cold from there, which an earlier test relies on, and which lets a drill use small disks.

**A mistake that the tests found.** A replica that is being removed has no files, so it had none to fail on. That cleared `disk_failing`, and the store got its replicas back. And control's founders are in the view before they have reported, so the first check for room saw no disks and passed.

With no other store that has room, none of the last three rows can be mended. The cluster then keeps what it has, and status asks for a disk.
