# A write was answered 204 and stored nothing

**Found by** the tester of the way in, a model.

## How it showed

With a Latin-1 letter in a header before `Content-Length`, and two dotted capital I after it, a kept connection had `Content-Length: 400` read as 0. The answer was 204, and the body was read as the next request.

## Cause

The loop looked for the digits in `bytes.ToLower(head)` and used that offset in the original. Unicode's lower case changes the length of some letters, and two such changes that cancel passed the check of the total length.

## Fix

Only ASCII is lowered, so offsets hold. The loop also keeps a head only if its own reading of it, length and end, equals that of net/http.

## Tests

`TestTheLoopFramesEveryHeadThatItTakesAsNetHTTPDoes` in `internal/server/front` compares the two on seeded heads, both when one is learnt and when it returns with other digits. `TestLettersInOtherHeadersDoNotChangeTheLengthOfABody` in `internal/server/api` is the original case. Both fail without the fix.

## Cost

None.

## Tried or considered first

The older comparison of whole conversations had such letters, but only in one header, where the changes could not cancel.
