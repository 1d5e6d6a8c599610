# A cut CSV answer looks whole behind two proxies

**Found by** the reader of the journal, a model, in [an entry](../edge-losses.md#a-cut-export) that admits it. It had never been shown.

**How it showed.** A router was killed while `curl` downloaded through nginx and then Varnish. `curl` exited 0 with 1.4 of 2 million rows. Through either proxy alone it failed, as it should.

**Cause.** A router makes a table whole before it answers in HTTP/1.0, where a closed connection is the end. Here that hop lies between the proxies, and the request shows no sign of it.

**First attempt.** Making a table whole first after a `Via` or `X-Forwarded-For` header was built and run. Through nginx and Varnish, `curl` then failed as it should. Through two nginx, of which the inner speaks HTTP/1.1, it still exited 0 with 41,679 of 2 million rows, since that request has no such header.
It was not kept. Behind any single load balancer it would end streaming and refuse tables of over 1 GiB, and it leaves the bug. Only making every table whole first would cover all proxies.
JSON and Parquet show their own end. So does CSV with `end_mark`, which the Go client and the command line always give.

**Fix.** Every CSV with no `end_mark` is now made whole first and sent with its length. That costs the first byte's wait, and refuses a table of over 1 GiB, for which `end_mark`, Parquet and exports remain. It also puts warnings that are known only at the end into the headers.

**Test.** `test/fixed/cut-csv-looks-whole-behind-two-proxies.py`.
