# A retired store on an old disk served again

**Found by** the tester of the operator's tools, a model. `0e7b62a` has it too.

**How it showed.** A retired store was started on a copy of its folder from a few seconds earlier, and was `up` again. No point was lost.

**Cause.** An old disk draws a new identity, and control takes any new identity under a retired name for an empty disk, which is how a host is brought back.

**Open.** `test/known/retired-store-on-an-old-disk-serves-again.py` shows it. No fix was built. The copies that the store has set aside would tell most old disks from empty ones,
but a store that stays `retired` is said to be safe to wipe, and it could then hold a last copy.
