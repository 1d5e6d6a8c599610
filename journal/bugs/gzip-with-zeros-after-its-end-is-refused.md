# Gzip with zeros after its end was refused

**Found by** the reader of the journal, a model.

**How it showed.** A padded file was called damaged.

**Cause.** The reader assumed the commonest form.

**Fix.** Zeros after the last member are passed over.

**Test.** A case in `cmd/wattshed/write_input_test.go`.

**Cost.** None.
