# A power cut let the horizon follow a jump that it had mended

**Found by** the tester of the core, a model.

**How it showed.** Control's clocks were a day ahead, and all machines were rebooted with right ones. The horizon then leapt a day, and so did the next split.

**Cause.** A stop that no machine had timed was taken to explain all of the live time, even the part from before it.

**Fix.** It explains only what control's clocks show now.

**Test.** `TestAPowerCutExplainsNoJumpThatCameBeforeIt`, which fails without the fix.

**Cost.** None is known.
