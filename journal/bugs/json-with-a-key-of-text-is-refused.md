# JSON with a key of text was refused for good

**Found by** the tester of other programs' behaviour, a model.

**How it showed.** A reading with `"status":"ok"`, which the former Telegraf file stored, got a 422 whatever the settings.

**Cause.** Every key was a field, and a field's value must be a number.

**Fix.** A key with any other value is a tag, so the cluster's one rule for tags decides, and its refusal names the key and the cure. `--ignore-tags '*'` must not drop a reading, so a field's own key is still refused if its value has a digit, spells NaN, or is no string.

**Test.** `TestEachReadingBecomesALineOrIsRefusedByItself`.

**Cost.** None for usual readings. Those with such keys take the slower decoder.
