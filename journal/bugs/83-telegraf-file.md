# The supplied Telegraf file merged meters and dropped readings

**Found by** the tester of stock clients, a model.

## How it showed

Twenty meters with 18-digit numeric ids were stored under one rounded id. A clean restart of Telegraf dropped most of a burst of 10,000. A new token or URL stranded all that it had buffered.

## Cause

Telegraf's JSON parser makes a float64 of every number. Its socket input acknowledges nothing, so a burst waited unread in the socket. Release 1.37 names its buffer after the output's settings, with the variables filled in.

## Fix

- A `json_query` puts the id in quotes before the parser sees it. Ids that Telegraf's line protocol would change, by a control character or a final backslash, go to a file.
- The input is HTTP, and a sender repeats a request that gets no 204.
- The file asks for Telegraf 1.38.4, which names the buffer after the section's text.

## Tests

`TestTelegrafPassesOnAnIdExactlyOrNotAtAll` and `TestWhatTelegrafHasTakenSurvivesARestartWithANewTokenAndURL` in `test/clients` run the real program. The first fails without the query, and the second on 1.37.2.

## Cost

Senders must POST an object or an array, in place of lines over TCP. Telegraf answers 204 before the last hundred or so readings are on disk, so a SIGKILL or a power cut of Telegraf can still lose those.
That is [still open](killed-telegraf-drops-readings-that-it-confirmed.md).

## Tried or considered first

The first query took one object a line. When a query finds nothing, Telegraf answers 204 and keeps nothing, so a malformed body vanished. The final one turns such a body into a reading with no time, which gets a 400.

The tester of this fix found two more ways to merge ids: a long number that ends in `.0` was still rounded, and bytes that are no UTF-8 became one replacement character. A number now keeps its spelling, and such text goes to the file. After a reload, Telegraf answered 410 for good on kept connections, so the file now has it close each one (`TestASenderGoesOnAfterTelegrafHasReloaded`).
