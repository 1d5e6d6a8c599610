# A cold store in parts deleted nothing before it expired

**Found by** the tester of the operator's tools, a model. A delete stayed `purging` for good, and dead objects piled up: 550 copies of blocks in one short run.

**Cause.** A sweep's deletion requires the newest segment's last stripe to exist. Stripes lie on the parts, and the first process refused a required object that did. Its test required a manifest, which no store ever does.

**Fix.** The first process asks the part for that stripe, with a request that it signs itself. The next sweep removes what has piled up.

Ignoring the condition would have sent the sweep down its path for other services, which reads every dead object before it deletes it. That doubles the traffic of the very clusters that need parts. A store also goes by the last answer to know whether conditions are honoured, so a service that honours only some would get deletions with neither guard.

**Test.** `TestAStripeOnAPartCanBeTheRequiredObject`.

**Cost.** One `HEAD` between the processes for each deletion.
