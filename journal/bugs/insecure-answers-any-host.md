# A cluster with --insecure answers under any host name

**Found by** the tester of a secure cluster, a model, by reading. **Not fixed.**

## How it showed

A write with the `Host` and `Origin` of another site's page is stored. A page whose name is pointed at a router sends those, and so counts as the same origin.

## Cause

Only a process with neither `--insecure` nor `--credentials` checks `Host`.

## Why it is not fixed

Such a request differs from one through a proxy or a service's name only by the name. Browsers send no `Sec-Fetch` headers over plain HTTP to tell them apart. A fix needs a list of allowed names, and a safe default would refuse every client that reaches such a cluster by name. No patch was tried.

## Tests

`test/known/insecure-cluster-answers-under-any-host-name.py` is expected to fail.
