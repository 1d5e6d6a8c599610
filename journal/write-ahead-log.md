# The write-ahead log, and the connections that feed it

## The problem

Every point is written to three logs and synced before it is acknowledged, at up to 130 MB/s a node. On a node of one core
the log competes with the work that matters, so the figure to lower is processor time for a sync, and then its delay. The log
must also tell a torn tail, which is harmless, from damage, after which the node must not vote.

## How to write: four ways, measured

Two switches make four logs: direct writes or the page cache, and new files or released files overwritten. The losers are
the log of 74511d8 with `maxSpares` set to 0, or with `disk.SetDirect` doing nothing. `BenchmarkSyncedWrite` writes one entry
and waits for its sync. These are the medians of three runs, with `-cpu 1`, on ext4 in a virtual machine on a quiet AMD EPYC.

| Processor time a write, µs | 2 KiB | 128 KiB | 1 MiB | Median wait at 128 KiB | p99 wait at 1 MiB |
|---|---|---|---|---|---|
| Page cache, new files | 227 | 329 | 952 | 391 | 5,240 |
| Direct, new files | 202 | 278 | 537 | 364 | 5,570 |
| Page cache, reused files | 83 | 169 | 580 | 202 | 1,097 |
| **Direct, reused files** | 68 | 86 | 457 | 141 | 1,127 |

I expected direct writes to be the gain. Reuse is the larger one: a sync of a growing file has to commit the file system's
journal too, whatever the size of the write. Direct writes add most in the middle sizes, which is where a busy node's batches
fall. They also keep 130 MB/s of bytes that no one will read out of a small node's page cache.

I did not build preallocation. `fallocate` leaves extents marked unwritten, so each sync would still change metadata, and
filling a file with zeros first doubles the bytes written. Reuse costs neither, but only helps once segments are being
released: for its first minute or so a node writes new files.

Reuse has a price in space, so only full segments are kept, for 30 s. A quiet node ends its segments by age and deletes them.

## Replay

The first version read segments through the page cache, on the guess that read-ahead would be hard to beat. One gigabyte took
0.62, 0.72 and 2.5 s. Reading each segment with one direct read took 0.27 to 0.31 s (`BenchmarkReplay`, 74511d8). Finished
segments go back to cached reads afterwards, since a follower that catches up reads many small entries in order.

## Torn or damaged

The usual log stops at the first bad record and calls the rest a torn tail. A flipped bit in the middle then silently shortens
the log, and the node votes as if it had never acknowledged the rest. Three rules remove the doubt.

- Only one batch is ever unsynced, and batches do not share blocks. So any intact batch after a bad one proves damage.
  The cost is 2 KiB of padding a sync on average.
- A segment's last batch says that another follows, and an empty file names the first. So a missing segment shows at either end.
  My first plan put the first segment's number in each batch. A full disk could then never have released anything, because
  releasing would have needed a write.
- A reused file is full of batches that were once valid, and a meter id can hold any bytes. Salting every checksum with a
  number from the file's name disposes of both.

Two attempts at the same batch can both be torn, and leave records that are each intact. The header's digest of the record
checksums is there for that case.

## Frames

A message costs a small node about as much as some hundreds of points, nearly all of it in system calls. Each lane has a writer
only while frames are queued, and it sends all that have gathered in one `writev`.

That alone gathered almost nothing. Go runs a new goroutine as soon as its maker blocks, so the writer usually found one frame.
Making it yield once first lets every runnable task add its frame. `BenchmarkCall`, 100 bytes, both ends on one core, medians of three:

| µs a call | 1 caller | 32 callers |
|---|---|---|
| Write at once | 16.9 | 12.4 |
| **Yield first** | 17.1 | 3.3 |

No body was copied at first. But a caller that times out gets its buffer back while the frame may still be queued, and the
checksum is computed only when the frame is written. Changed bytes would have gone out with a valid checksum. Questions are
now copied into pooled buffers. Raft's messages and all replies, which are most of the bytes, are not, and the simulator
fails any run in which one changes after it was sent.

TLS broke the one-call rule, since it writes each record of 16 KiB by itself. A buffer beneath it, held for the length of a
write, halved the system time of 8,000 calls of 100 kB, from 0.66 to 0.78 s down to 0.34 to 0.41 s. The extra copy took most of that
back on loopback (1.83 s against 1.78 s in all, on a busy machine). It stays because a send through a real interface costs
several times as much as one on loopback, but I have not measured it there.

An idle connection takes 6.7 kB of heap and stack at each end, counted over 1,000 of them.

After an outage the kernel's back-off can keep a connection silent for as long again, so connections end after 3 s without an
acknowledgment. With the interface of a private network namespace down for 1.5, 2.9, 4.2, 7 and 13.5 s, the first call succeeded
1.67, 0.32, 0.12, 0.51 and 0.30 s after it came back. The shortest outage is the worst, because it ends inside the back-off.
