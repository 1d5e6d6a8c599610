# `wattshed write` stored nothing over a slow link

**Found by** the tester of the clients and connectors, a model. It is what was left of [bug 48](48-writer-stalls.md). The second release has it too.

**How it showed.** A file of one batch, at 128 kbit/s or less, ended after 30 s with nothing stored, on every try. The command said so.

**Cause.** `Close` gives up after 30 s with no point stored. Each body that is too large for the link costs 10 s, and three were needed to find the size.

**Fix.** A body that proves too large counts as progress, if it is the smallest of its batch to do so. That can happen only a few times.

**Found with it,** by reading: when one input failed, the command did not say that the later ones were unread. It now names them.

**Cost.** If every router holds writes unanswered, which looks like a slow link, `Close` takes up to a minute longer.

**Tests.** `TestAClosedWriterWaitsWhileItsBodiesShrink` in `client` fails without the fix. `TestAWriteThatFailsNamesTheFilesThatItHasNotRead` is in `cmd/wattshed`.
