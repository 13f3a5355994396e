# Idempotency keys on disk, and full log disks

## Problem

A request to 16 shards leaves 17 records: a registration and its parts. Every replica kept them in its heap for 65 minutes, so
with 256 MiB heaps the 74,638th request was refused. At 2,000 requests a second there are 133M records.

Each trim also rewrote all of them as checkpoint entries. On a full disk that needed more than the reserve, so the log could not
be trimmed, and ZooKeeper on the same disks stopped.

## Options

Only the last was built; the others' numbers are estimates for 2,000 requests a second.

| Option | Why or why not |
| --- | --- |
| Keep a completed request only on its home shard | One more commit for each request, and 7.8M registrations still take 1.5 GB of heap. |
| Index the checkpoints on disk | Each trim rewrites 7 GB, which a full disk has no room for. |
| A local key-value store on each node | It needs its own transfer, repair and agreement with the trim position, outside the simulation. |
| Runs with a filter for every record | 266 MB of heap at 16 bits a record. |
| Runs in a second log of each epoch, with a filter only for registrations (chosen) | The WAL, `FollowerLink` and `Backfill` already replicate, copy and repair it. A key is written once more and never merged. |

## Decisions

**A part needs no filter, because it cannot precede its registration.** The registration stores positions that the gateway saw
before it, from a cut round about 100 ms old. A new part's position is nearly always past the last run, and a retry starts at the
run that holds its original. "This is the first attempt" would not do: a retry can overtake a paused first attempt.

**The shard record lists block ranges, not runs,** so it grows with the epochs of the last hour and not with the load. Expiry is a
compare-and-set, which needs no space on the log's disk.

**The record has a clock.** Checkpoints used to refresh each key's age. An immutable run cannot, so nodes that restart more often
than hourly would never expire it. Each leader adds its elapsed time to the record, at least once a minute.

**Replay reads key blocks first.** They tell which entries' keys are on disk, before ZooKeeper answers. Otherwise a restart would
load the keys of all untrimmed entries.

**The position index is bit-packed.** Parts with a key are not coalesced: four minutes of them are 8M entries, or 130 MB at the
former 16 bytes each. The index now counts towards the limit at which keys are refused, so a long tiering outage under such a load
ends in a refusal and not in an `OutOfMemoryError`.

**Disk space has three limits.**

| Limit | Without it |
| --- | --- |
| A disk is full when only the reserve, two segments and the future runs of the keys in memory are left | The run that a trim needs does not fit. |
| Between heartbeats, a node appends only its share of each disk's headroom | A burst, or one large entry, passes the reserve; the checkpoint then waits behind entries that cannot be written. |
| The WAL never grows into the last quarter of the reserve, or 32 MiB | The one full replica of three keeps accepting entries, and stops ZooKeeper beside it. |

## Measured

One run each on 24 cores of a shared machine at a load average above 100, so the rates mean little. Three log nodes with 256 MiB
heaps and `cut.retention=30s`; each HTTP request had 100 rows for all 16 shards. Heap is the live size after a full collection.

| | Before | After |
| --- | --- | --- |
| Requests accepted | 74,637 | All 1,200,000, at 1,100 to 1,500 a second, with one node killed and one wiped |
| Heap for each request | 1,790 bytes (94.5 MB at 30,000 and 148.1 MB at 60,000, untrimmed entries included) | 2.9 bytes of fingerprints and runs (3.5 MB) |
| A node's heap at the end | 147 MB | 90 MB after the load, 58 MB once trimmed, 22 MB after a restart; 17 MB when empty |
| Key files for each request | | 567 bytes |

The second run continued the first one's directory. Retries of all 75,000 earlier keys, and of 12,372 keys after a final restart,
left exactly 120,000,000 rows.

A later run held 2,000 requests a second for 72 minutes, on a local cluster with `--heap 6GiB` and 32 shared cores. Each request had two rows and its own key.
All 8,640,400 succeeded, as did 146,400 retries 3,590 s after their first attempts, and the table had exactly 17,280,800 distinct rows. No node exited.
Thread counts were flat, and from minute 35 the resident memory of the sampled node of each role grew by at most 3%. The data directories (9.6 GB at minute 66)
and a log node's open files grew throughout. Keys expire after 65 minutes, so the run was too short to show that those level off.

At commit 38969225, 400 such requests a second ran for 95 minutes with `--heap 5GiB`. All 2,280,016 succeeded, and the table had exactly twice as many distinct rows.
The 11 nodes had 725 to 759 threads in the samples from minute 5, and 7.1 to 7.4 GB resident from minute 35. The log disks did not level off: together they held 2.2 GB at minute 65
and 2.8 GB at minute 95. The oldest segments were being reused by minute 80, so a longer run was needed.
At facde8da the same load ran for 125 minutes. All 3,000,003 requests succeeded, with exactly twice as many distinct rows. From minute 85 the log disks together stayed between 2,624 and 2,876 MiB.

With 128 MiB file systems that ZooKeeper shared, a 4 MiB reserve, 1 MiB segments and the tiering node paused, writes were refused
after 36,078 requests with 15 MB free. They resumed 26 s after the tiering node did, at `tiering.offload-interval=20s`.

## Wrong guesses

- The block size first followed the segment size. In the simulation that gave 256-byte blocks, whose headers the space reserved for
  each key did not cover, and `FullDiskTest` deadlocked again.
- Ages for each record seemed necessary, so that a key reused after its registration expired would not match its old parts. The
  new registration's positions already exclude those.

## Limits

- Keys alone can fill a small disk. Writes then resume only as keys expire.
- A retry of a part that was never written reads one block of each run since its registration.
- A restore omits a run that lacks a block on every disk, and may omit older ones with it. It does not report that.
