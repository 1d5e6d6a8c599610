# A witness piled up versions in a versioned bucket

**Found by** the tester of other programs' behaviour, a model. An idle cluster with MinIO as its witness added 51,000 empty versions a day, and nothing removed them. MinIO allows an object 10,000.

**Cause.** A leader puts the same name again every 4 s to check the witness, and deletes spent names. The notes of schemes and fences do the like. Only the groups' folders were purged.

**Fix.** Each of the three removes its folder's old versions in the background after it has written. That also clears what has piled up. After a failure, as under an object lock, it rests for 1,000 writes.

**Test.** `TestTheColdStoreKeepsNoOldVersionsOfAWitness`.

**Cost.** On a versioned bucket, a listing and a deletion for each such write. The folders of a former site, or of a group that no longer has this witness, keep what they have.
