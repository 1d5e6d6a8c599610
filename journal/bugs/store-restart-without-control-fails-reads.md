# A store's restart while control is away fails reads for 4 s

**Open.** `test/known/store-restart-without-control-fails-reads.py` shows it.

**Found by** the fixer of [the longer wait after such a restart](store-restart-without-control-refuses-writes.md), a model, under recorded load.

**How it showed.** With control down, one store was restarted at once. Reads that reached the present got a 503 if they began in the next 4 s. In five restarts of eight, 1 to 11 of about 400 writes were refused too, at the end of that time. No answer was wrong.

**Cause.** A starting store asks its peers and control's members whether its disk is an old copy, and waits 4 s for those that are silent. It gives no pledge until then. Such a read needs fresh pledges from all of a group's stores, and the last pledge for writes runs out after about as long.

**Considered.** Ending the wait once the peers have answered would weaken the guard against old disks, since control's members may be the only ones that saw the disk get further. A pledge from a disk that is not cleared could lack a fence, and so misplace points. Neither was built.
