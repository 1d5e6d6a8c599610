# A router that had not joined answered by the defaults

**Found by** the tester of the clients, a model.

## How it showed

A router on an empty folder, with control away, gave PromQL no series for the cluster's field, refused that field for good, and listed no partitions, all without an error.

## Cause

Only the opening of a query tested whether the view was formed. Parameters, PromQL's names and the listings used the empty view before that.

## Fix

Every read, and the lists of schemes, partitions and tokens, is a 503 until the node has a formed view.

## Tests

`TestARouterThatHasNotJoinedAnswersNoReadByTheDefaults` and `TestANodeThatHasNotJoinedListsNothing` in `internal/server/api` fail without the fix.

## Cost

None.
