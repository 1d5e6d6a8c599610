# Going cold on a slow disk

## The problem

`TestKeepRawReturnsPointsFromTheColdTier` failed once on a starved machine: points that must be cold after 13 s were still on their replica. It passed by itself, and the points then went cold after 8.7 s, as with `d5497f8`.

That run's groups had taken 4 s to elect their first leaders, so I suspected the disk. With `strace` adding 100 ms to every sync of three stores and a cold store, the points were late too.
That does not prove that the starved run waited for its disk and not for a processor.

## The cause

A group's keeper makes one request at a time: manifests, summaries, raw points and deletions. The built-in cold store synced the file and then each of the four folders above it, one after another.
So a put waited for the disk five times, and a deletion four times. At the test's ages a manifest is due about every second, and the keeper fell behind.

I first guessed that the new summaries had added a step. The trace did show one more put than in `d5497f8`, but only after both uploads. That is where a manifest that falls due is now written while a segment is read back, which a restore needs.

## The change

The folders are synced side by side. All are still synced before the answer.

| With 100 ms for each sync, 12 times each | Seconds until cold | Over 13 s |
|---|--:|--:|
| `d5497f8` | 11.1 to 12.5 | 0 |
| `52a5bf7` | 11.9 to 14.0 | 3 |
| That, with this change | 10.2 to 10.5 | 0 |

Remembering which folders are already durable would save the syncs themselves. It was not built, since it needs state that must follow every removal of an empty folder.
A real disk may serve the four syncs one after another, and would then gain less.
