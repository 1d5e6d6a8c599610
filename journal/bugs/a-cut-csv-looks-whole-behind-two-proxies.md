# A cut CSV answer looks whole behind two proxies (open)

**Found by** the reader of the journal, a model, in [an entry](../edge-losses.md#a-cut-export) that admits it. It had never been shown.

**How it showed.** A router was killed while `curl` downloaded through nginx and then Varnish. `curl` exited 0 with 1.4 of 2 million rows. Through either proxy alone it failed, as it should.

**Cause.** A router makes a table whole before it answers in HTTP/1.0, where a closed connection is the end. Here that hop lies between the proxies, and the request shows no sign of it.

**Not fixed.** Two ways were weighed, and neither was built. Making every table whole first would end streaming, and refuse any over 1 GiB. Doing so only after a `Via` header would cost that behind every such proxy, and miss those that send none.
JSON and Parquet show their own end. So does CSV with `end_mark`, which the Go client and the command line always give.

**Test.** `test/known/cut-csv-looks-whole-behind-two-proxies.py`.
