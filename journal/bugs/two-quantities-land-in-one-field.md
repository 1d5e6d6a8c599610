# Active and reactive power landed in one field

**Found by** the tester of edits, a model. It was a listed exception to the promises.

**How it showed.** One meter's rows said `active power` and another's `reactive power`, in a column that was left out. Both became `load`.

**Cause.** A column that was constant for each meter was taken to describe the meter, unless its words were among those that the import knows.

**Fix.** The assumption is turned round. A column that is left out must be the same for all meters, or be in `--ignore`. The list of words for quantities is gone.

The first attempt had no exception, and refused a file for its `note`, which an earlier script rightly expects to be stored. So a few names that only describe a meter may still differ by meter. A name that is missing from that list costs a flag, and not a wrong field.

**Test.** `TestOnlyAColumnThatIsConstantForAllMetersNeedsNoFlag`.

**Cost.** Some files need `--ignore`, and the message gives the command.
