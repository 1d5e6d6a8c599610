# A replace that fills gaps drops a cold reading off the beat

**Found by** a tester of the fixes, a model.

**How it shows.** A cold bucket has 12 of its 20 regular readings, and a voltage dip between two of them. A replace with the 20 should be refused. It succeeds, and the dip is gone.

**Cause.** A row's marks had 16 bits, and up to 65,536 choices of the new points are tried, so one mostly matched by chance. Guesses from a steady pace or from like values made up for that, and also stood in for stamps in older rows.

**Fix.** The marks have 32 bits, and the guesses are gone. A replace needs matching stamps, an edge, flows that show every timestamp, or the edit's own hot rows. Otherwise it is refused, and told to delete the bucket first.
That also ends the case in which a replace took a lone equal value, or a shifted series of other values, for the readings of a bucket from before cluster format 4.

That first refused a daily file which only overlaps older history. So an older row takes a repeat: `TestASummaryWithNoStampsTakesOnlyARepeat`.
Letting one unchanged field vouch for a change of the others was tried. A tester of the fixes lost a reading that way, with a field that varies slowly.

**Test.** `TestFillingGapsDropsNoReadingOffTheBeat`. Cases of `TestACorrectionNeedsEvidenceThatItNamesEachStoredValue` and `TestACorrectionDropsNoReadingThatItDoesNotName` had required the guesses for older rows, and now require the refusal.

**Cost.** Two more bytes in a row whose timestamps jitter. In time that went cold before format 4, a correction that adds rows or changes every field needs a delete first. So does any that fills very many scattered gaps.
