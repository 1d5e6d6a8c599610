# Who may talk to a cluster

**The problem.** Sixty routers must agree on which tokens are good, a token must be revocable, and `init` needs an admin before there is a cluster
to keep one. Collectors add a trap: Telegraf's `influxdb` output and InfluxDB's Go and JavaScript clients drop the whole batch on a 401. A router that wrongly
says "unknown token" loses data.

**Where tokens live.** Three options, reasoned about and not raced, since they differ in behaviour and not in speed:

| Option | Revoking | Why not, or why |
|---|---|---|
| A file on each node | Edit 60 files | A missed host keeps a leaked token alive, and nothing shows it |
| Tokens signed by the authority | Needs a list on every node anyway | It keeps the distribution problem and adds a format |
| Hashes in the control group's view | One command | Chosen. The view already reaches every node and is kept on its disk |

The view cannot hold the first admin token, so `wattshed credentials` makes that one and puts its hash in each host's folder. A second built-in
token came later, for a reason that I had missed: the cold store has no view, so only the admin token could read its metrics, and Prometheus would have held it.

**A stale list must not say 401.** The router treats a token as it treats a timestamp: where its copy may be incomplete, it does not guess. On an unknown
token it asks control for a fresh view, and answers 503 if it gets none. Those calls are batched, so a flood of wrong tokens costs control one call at a time from each node.
The other direction is weaker on purpose: a cut-off router honours a revoked token until it hears. Failing closed would have stopped all writes whenever control is away.

**The client draws the secret.** If the server drew it, a retried request would either make two tokens or lose the only copy. With the client sending a hash,
the request is harmless to repeat and the secret is in no request or log.

**Loopback is not private.** Any web page can POST `text/plain` to 127.0.0.1 without a preflight, and both line protocol and JSON fit in that. Go's
`CrossOriginProtection` stops it, but it passes GETs, which here can start a scan of the fleet, and it cannot see DNS rebinding, where the page is the same origin. So reads are checked
as well, and a process without credentials refuses any `Host` but loopback. A test has a real Chromium try a split from another origin.

**The cold store checks S3 signatures.** A bearer token would have been less code, but then nodes would need one way to authenticate to it and another to
real S3. The S3 library signs and does not verify, so verifying is about 60 lines of ours, tested against that library's signer. Bodies are bound through a signed
`Content-MD5`, which spares the chunked signing protocol.

**What TLS costs.** Three alternated pairs at 200,000 points/s on a loaded machine gave 304,649 against 293,748, 319,979 against 291,378, and 282,800 against
268,664 points a CPU-second: 4 to 9%, median 5%. The plain runs differ among themselves by 13%, so only the pairing says anything. That is too little to justify a mode with tokens and no TLS.

**Keeping it true.** One test compares the served routes and scopes with the OpenAPI file, and another walks that file against a real secure cluster with no token,
a wrong one and each weaker one. A route cannot be added unguarded without failing one of them. The schema checks passed at their first run, which proved nothing, so I changed one
type in the file and saw them fail.
