# A cluster with --insecure answered a page under any host name

**Found by** the tester of a secure cluster, a model, by reading.

## How it showed

A write with the `Host` and `Origin` of another site's page was stored. A page whose name is pointed at a router sends those, and so counts as the same origin.

## Cause

Only a process with neither `--insecure` nor `--credentials` checked `Host`.

## Fix

It was first left open, since a list of allowed names would refuse every client that uses a name. But only browsers need the check, and only over plain HTTP. They show by headers that a page cannot change:
no `Sec-Fetch-Mode`, and `Origin` or, in a read, `Accept-Language` with `Connection: keep-alive`. Such a request must use an address, a name that no public DNS has, or one from `--browser-host`.

`User-Agent` was not used, since some browsers let a page set it. `Accept-Language` alone was not either, since Grafana may pass on its user's.

## Tests

`TestAnInsecureProcessRefusesOnlyBrowsersUnderANameThatAStrangerCouldOwn` in `internal/server/daemon` fails without the fix. Chromium, with names mapped to a node, was refused under a foreign name, and let in under a listed one and one with no dot. Other browsers were not tried.

## Cost

A console that is opened over plain HTTP under a domain name needs the flag. Behind a proxy that rewrites `Host` or drops `Connection`, a page's reads look like any program's, so that proxy must check the name.
