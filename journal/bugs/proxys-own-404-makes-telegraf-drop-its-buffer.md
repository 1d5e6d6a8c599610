# A proxy's own 404 made Telegraf drop its buffer

**Found by** the fixer of the collectors, a model.

**How it showed.** nginx answered 404 for 8 s, and every reading that Telegraf had confirmed was gone.

**Cause.** The InfluxDB output drops a batch on most answers of 4xx, also in the source of 1.41.0. The cluster never sees such a request.

**Fix.** `deploy/telegraf.conf` uses the HTTP output, which gives up only on a 422. That never splits a batch, so long texts go to a file.

**Test.** `TestTelegrafKeepsWhatAProxyRefuses`.

**Cost.** The file takes one URL, and its old buffer must drain before the change. A proxy that refuses a batch as too large holds Telegraf up until its limit is raised.
