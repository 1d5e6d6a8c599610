# Request ids outlive a fold

## The problem

A `request_id` lives in its scheme. Once that was folded, only control's archive had it, and control read that only for a request which named a folded partition.
So after 1,200 more schemes the id made a second scheme for other changes. After control had lost its disks, a true repeat got a 409.

| Option | Outcome |
|---|---|
| Read the archive for every request | Not built. It grows with the autopilot's schemes, and is lost with control's disks |
| Read it back from the bucket after a recovery | Not built. A cluster need not have one |
| Let ids lapse after a stated time | Not built. That is a weaker promise |
| **Keep each answer in the folded past, which every node and backup has** | Kept. It takes 32 bytes for each operator's request, for good, and none for the autopilot's |

The id is kept as a 64-bit hash. A collision gives a 409 that asks for another id, since the digest of the changes differs.
A hundred requests a day for three years are 3.5 MB in each view, and a third more in each manifest.

## A trap

A past travels as text, and a transfer resumes at a byte offset from any node, because every node had the same text. Nodes that upgrade between different folds now differ in how many answers they have.
So that number is part of the text's name, and a transfer starts again if it changes.

## What is left

Requests that an earlier release folded are only in the archive. Control reads those volumes once, and loses them with its disks. A repeat then gets a 409, as before.

`TestARequestIDOutlivesAFoldAndControlsDisks` fails on the earlier code. `TestSavedClustersReadBack` fails without the reading of the archive.
