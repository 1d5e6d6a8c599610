# A cold store on several hosts

## The problem

On 1,000 machines the one cold store's link was blamed for [35,000 failed queries](real-machines.md). `full-small.plan` tested that at `c8771125`, with 180 stores and one cold store of eight cores.
It kept up during the load. But once 18 generators audited 800,000 meters, uploads and reads stalled together. After 82 s the first audit had failed with `the transfer has stalled`, and the other 17 had not ended. The stores were 82% idle.

## Options

| Option | Why not |
|---|---|
| Several processes on one shared folder | It moves the limit to the file server, and `If-None-Match` needs a lock across hosts |
| A list of URLs in `--cold-url` | Settings, backups, restores and drills all name one URL, and `4c6f07b7` could not follow it during an upgrade |
| Hash every key over equal processes | The orders, marks and manifests would lie on many disks. One old disk would then give a mix of old and new records, which no guard expects |
| Redirects | Each request would still visit the first process, and S3's clients differ in following them |
| **Only stripes go to parts. The first process keeps the records, passes requests on, and names its parts in a header** | |

With the last, any S3 client still sees one bucket. Wattshed's own learn the parts from their first answer. The signature covers the `Host` header and not the address, so one signed request is good at either process.

A stripe that is sought on the wrong disk would pass for lost. So each part's folder has a random id, which a request and its answer must both carry, and a folder's layout cannot change.

## What it gave

| `full-small.plan` | One process | 12 parts |
|---|---|---|
| The audit of 2% of the fleet | Failed, or unfinished after 90 s | Clean, in 30 to 39 s |

These are single runs on other hosts, and the second also had [a write front](write-front.md#starting-narrow), so its data was in fewer groups.

## What went wrong

**Listings missed new objects.** A process keeps the names of the folder in which its page ended, for the next page. But a joined page can end sooner than a part's own, and the part then used names that it had read for an older listing.
I found that by reading, and my first test passed without the fix. Parts now read their folder for each page.

**A dead part left health at `degraded`.** Stores probe the mark, which is on the first process. The fault run on separate machines cut a part's power for 15 s, and its checker found reads failing with no alert. Nothing was lost or wrong.
The first process now greets its parts, and names one that fails in each answer. That feeds only the reports. A store's decisions about doubt still go by the first process, which has the records.

## Not done

Parts cannot be added later, and no object has a second copy. The simulator has no HTTP, so it does not draw parts. Its bucket's faults already fail single calls, which is what a dead part does.
