# The feed of a long list missed deletes, and a large delete ran routers out of memory

**Found by** the testers of the path of a point and of stress, models.

**How it showed.** A consumer of 5,000 listed meters never heard of the last one's delete. After a delete of 130,000 meters, 80 answers at once took 2.5 GB.

**Cause.** A group sent all its notices with its first page, whatever that page's room, and chose them by the first 4,096 meters of a list. The router copied them and spelled them into one buffer, and counted neither.

**Fix.** Notices have pages of their own, for the whole list. The router reserves their memory before it asks, and sends the ranges out in parts. The Go client also refused an ending of over 32 MiB, and would have asked for it for ever.

**Test.** `TestTheFeedOfALongListTellsOfEveryDelete` and `TestTheFeedTellsOfMoreErasuresThanItsRouterHasMemoryFor`.

**Cost.** One more call to each group that has notices, one group after another. About a dozen answers with such a delete fit a router at once, and others get a 503. The pages need cluster format 4.
