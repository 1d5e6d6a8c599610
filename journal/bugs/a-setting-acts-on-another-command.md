# A setting for one command acted on another

**Found by** a tester that followed the others' leads, a model.

**How it showed.** `replace` for `import` made `labels import` drop all labels. `dry-run` for `recover` made `write` store nothing. `prefix` for `query` cut an export short, and `hold` for `split` changed an energy. All exited 0.

**Cause.** The settings file and the environment filled every flag that was not marked as harmful.

**Fix.** They fill only the flags that are listed for each command. Any other is refused by name. `write` and `import` note `fields` and `meter` and go on, so that a file which was written for `init` still serves them.

**Test.** `TestNoSettingChoosesWhatACommandSelectsReplacesOrSkips`, which fails without the fix.

**Cost.** A job that took such a flag from the file must now give it on the command line. That includes `WATTSHED_METER`, which [had been kept](three-misread-inputs.md) for that reason.
