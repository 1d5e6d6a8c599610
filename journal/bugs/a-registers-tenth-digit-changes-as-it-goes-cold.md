# A register's tenth digit changed as it went cold

**Found by** the tester of reads, a model.

**How it showed.** The same readings gave 0.296 hot and 0.29600000004575 cold.

**Cause.** A short decimal and a long one went into different halves of an amount, each as large as the register, and cancelled only when that was rounded.

**Fix.** They are subtracted first. Flows that were stored earlier keep their error.

**Test.** `TestARiseBetweenAShortAndALongDecimalIsAsSmallAsItself`, seen failing without the fix.

**Cost.** None.
