# JSON bodies took memory that nobody had granted

**Found by** a test that was written to compare each route's allocations with what it admits.

**How it showed.** Every call with a JSON answer read a body of up to 4 MiB, on any number of connections at once. That took 14 MiB even where the call then refused any body, as `GET /v1/status` does.
A list of the smallest items took 300 to 700 MiB, garbage included. Listings of schemes, partitions and cold files were also built whole for any number of slow readers.

**Cause.** Only forms, points and labels asked for memory.

**Fix.** A call that takes no body reads only 8 KiB. The larger bodies of one call share 4 MiB, and wait up to 10 s for it. Each of those listings serves 16 requests at once.

**Test.** `TestNoRouteAdmitsMoreOfItsLargestInputThanFitsInMemory` takes its routes and their bodies from `openapi.yaml`, so a new one is covered. Without the fix, every such call fails it.

**Cost.** Large requests of one kind take turns.

**What is left.** The test leaves out bodies of points, which are granted memory as they arrive, and what a query of stored data takes on the stores. `POST /v1/init` takes 128 MiB from an admin, one request at a time, and decodes it whole.
