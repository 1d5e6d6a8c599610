# A steady load dived at the end of its curve

**Found by** the tester of the console, a model.

**How it showed.** A steady 60 from registers dived to 17 at the curve's end.

**Cause.** Registers and `power_end` cover a time only once the next reading has come.

**Fix.** Their curves end one `hold` before now.

**Test.** `TestAFeedersFiguresAreTrue` runs in Chromium.

**Cost.** A register's curve is one `hold` behind.
