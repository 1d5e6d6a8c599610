# A CSV with gateways that take turns is refused

**Found by** a tester of the fixes to files, a model. It was a regression.

**How it showed.** A spare column alternates between `gw-a` and `gw-b`. The file was refused, as if it had two quantities.

**Cause.** [Quantities with like values](csv-quantities-with-like-values-land-in-one-field.md) are known by just such a pace, whatever their column is called.

**Fix.** The rows cannot tell the two apart, but the heading can. A column whose heading says how a reading came, such as `collector` or `Gateway ID`, divides no series if the rows together keep one pace.
Under a heading that says nothing, the file is still refused. The message names the column, and `--column field=none`.

**Not taken.** Dropping the rule for all rows that together keep one pace. A poller that reads two registers in turn gives such a file, and its values would land in one field in silence.

**Test.** `TestGatewaysMayTakeTurnsInOneSeries`.

**A regression.** At first any part of a heading counted. A tester of this fix, a model, had two directions under `gateway_channel` stored as one series. The whole heading must now name the way. The same test covers it.
