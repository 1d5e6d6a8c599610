# A `write` of CSV or JSON gave up if it started in an outage

**Found by** the tester of the clients, a model.

## How it showed

A pipe of JSON that started while no router was up ended after 30 s. One of line protocol is held for as long as it lasts.

## Cause

The command first asks for the cluster's fields, and that call had the client's usual 30 s.

## Fix

For a pipe, and unless `--retry-for` is given, that call is repeated while the input lasts, and for about 30 s after. Meanwhile the command reads up to 64 MiB ahead, which keeps the pipe's writer going and shows its end. A file still gets 30 s, since it can be read again.

## Test

`TestAHeldInputWaitsWhileItLastsAndLosesNothing` in `cmd/wattshed` covers the holding. That the command uses it was shown on real processes only, since that takes over 30 s.

## Cost

None while the cluster answers within 2 s.
