# Lists of meters in short cold windows

## The problem

Half a million scattered meters reported every second, with a hot retention of a minute. Afterwards 64 clients each asked for the sums of 500 of them in cold time, and many had no answer in two minutes.

That retention makes windows of 10 s, of which up to 32 wait for their merge. A meter has about 60 bytes in each, so a tile has some 450 meters.
A list therefore needs a sliver of most tiles. Over 30 windows it read 530 MB for under 1 MB of its own, and 64 lists read 32 GB of the 800 MB that there were.

Smaller tiles cannot help a list by itself. It would make 15,000 requests, and [each costs as much as 270 kB](summaries.md#the-floors). The waste is in 64 lists that each read the same bytes.

## The options

`tools/readers/afterwards.py` makes this traffic. For these figures its cluster had 500,000 meters and was kept, with merges turned off, so that each run had the same windows.
Three one-core stores with a limit of 4 GiB shared three busy cores with the router and with a bucket that took 50 ms. Each run began with empty caches, and every answer was checked.
Times are until the last of the 64 answers.

| Design, 30 windows | Runs | Seconds | Processor seconds of stores and bucket | Requests | GB |
|---|--:|--:|--:|--:|--:|
| Before, `8ff636bb` | 3 | 48 to 49 | 131 to 133 | 331,000 | 32 |
| A cache of pages, in which a list claims those that no other is reading, `9809c334`. One list had opened the files | 1 | 22 | 62 | 128,000 | 9 |
| Fixed stretches of 256 KiB, read whole if a list needs two of their tiles | 1 | 24 | 63 | 87,000 | 18 |
| **And tasks that open a file at once get the same one** | 3 | 18 | 45 | 62,000 | 11 |

The first design left each list a few scattered pages to claim, so requests stayed many. It also needed a table of claims beside the cache. A stretch is in the cache from the start of its request, so its memory is granted first, and a list that meets any trouble with it reads by itself.
The last row mended a wrong guess: each of 16 lists had opened the file for itself, under its own key in the cache, and shared nothing. The first design's run did not have that handicap.

A store's cache has 133 MiB at that limit, and 30 windows would take about 370. Lists then share only while they keep pace with each other. With 10 windows, which nearly fit, 64 lists took **2.3 to 2.5 s against 12.9 to 14.1,** in three alternating runs.
On twelve stores all 30 windows would fit. The tool as it is, with 200,000 meters and 13 windows, took 2.5 s in one run, where a like cluster had taken 10.6 and 12.6.

## What it costs

One list by itself takes 1.3 to 1.4 s where it took 1.0 to 1.1, since it reads whole stretches and marks their pages. One meter reads as before, unless its stretch is kept.

A small cache made things worse, which I saw only after the change had landed. These are single runs, in seconds.

| A store's limit, and its cache | 10 windows, unshared | Shared | 30 windows, unshared | Shared |
|---|--:|--:|--:|--:|
| 256 MiB, 7 | 28 | **58** | | |
| 512 MiB, 16 | 32 | **43** | | |
| 1 GiB, 33 | 21 | 18 | | **79** |
| 2 GiB, 66 | 16 | 7 | 75 | 42 |

So a store shares only while that cache could have 64 MiB. Smaller stores, and those whose meters fill their memory, are as slow as before.

## What stands in the way

- With the default settings a window is a day, and a tile has about 12 meters. Lists then seldom need the same tile, and nothing is shared. They cost one request for each meter and window.
- Merging eight windows at a time, and not 32, would by arithmetic cut these bytes to a third for every list. It would rewrite each row once more, and change the widths of clusters that exist. It was not built.
- A list that waits for another's request still pays for it in the fair queue.
- [Bulk readers beside going cold](full-stores.md#streams-on-a-third-of-a-core) were not run again. Their lists name neighbours, and what binds there is the processor.
