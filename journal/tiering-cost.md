# The cost of tiering, and catching up

## Problem

Four tiering nodes moved 2.5M rows/s against 2.7M arriving ([scale.md](scale.md)). All figures here are from virtual machines on AMD EPYC
with 8 cores, where the first access to a page is slow. CPU times are from one profile each, of the second minute at 1M appends a second.

## Roofline

A row has 17 stored columns. Each is unpacked from the log, packed into a chunk, unpacked, gathered in time order and encoded: about 10 ns
a value, or 0.17 µs a row. The sort, Zstandard and copying 25 bytes through sockets add about 0.08 µs. That estimate gives 0.25 µs a row.

| µs a row | Before | With the first two changes below |
| --- | --- | --- |
| Reading the log into chunks | 0.12 | 0.12 |
| Sorting and encoding | 0.36 | 0.23 |
| Zstandard | 0.05 | 0.05 |
| Compaction | 0.01 | 0.03 |
| Garbage collection | 0.25 | 0.16 |
| JIT compilation | 0.10 | 0.14 |
| All | 0.99 | 0.82 |

We expected compaction's rewriting to matter. It does not, since a busy table's rounds already write large files.

## Changes

| Change | Result |
| --- | --- |
| The writer keeps its rows encoded, and decodes one column at a time into a reused array. A column that starts with 4,096 distinct values gets no dictionary. | The encoding and collection rows above |
| A round had three barriers: all reads, all writes, all key lookups. Now each shard reads one reply ahead and hands slices of 1.3M rows to the writers, and a round takes up to three slices. | With the previous change, catch-up rose from 2.89, 2.84 and 2.88M rows/s to 4.31, 4.06 and 4.80M, in alternating runs. CPU time alone explains a factor of 1.2 of that 1.5. |
| Dictionary indexes stay encoded too | 4.47 and 4.61M on another machine: within the noise. It is kept for the 36 MB that it saves each writer. |
| `-XX:MaxHeapFreeRatio=100`, since the heap shrank and grew several times a second | Half as many pauses, but 4.10 and 4.90M. Not kept. |

A fifth of a first catch-up's CPU time is JIT compilation, and 8% is first accesses to native memory.

## Entries straight to the writer, and batched probes

These figures are from a busy machine, where runs differ by a fifth. One JVM had a tiering node with 2 writers, an in-memory log of 4 shards and the object store,
whose digests take about 0.1 µs a row. The figure is its CPU time without compilation, in the second half of 8 rounds of 5M events, or of 12 rounds of 2M upserts among 12.5M random keys.

| µs a row, each step on top of the previous one | Appends | Upserts |
| --- | --- | --- |
| Before | 0.85 | 2.85 |
| Probes in batches of 256, whose slots are first loaded by a loop without branches | 0.77, although it does not apply | 1.93 |
| No tail: entries move off heap as they are, and each key is decoded once for all files | 0.62 | 1.65 |

Each figure is one run. The writer then got samples that choose its encodings, wider bit packing and a sort of one array; those were not timed.

We expected the repeated decoding of the tail for each file to dominate the lookups. It was 0.75 s of their 14.6 s; the rest were cache misses, each waited for alone.
A first profile put the marks' misses in the index, since the profiler was attached without `-XX:+DebugNonSafepoints`.

The price is a second implementation of offsets, in one line, which `TieringNodeTest` and the simulation check against their models.

The roofline for an upsert is the 0.2 µs of a row, about ten overlapped misses of 10 ns, and 5 ns for each file of the shard: about 0.4 µs. Neither kind of table has reached its roofline.

## Spreading a round

At 1M changes a second, a round took 5 to 6 cores for 5 s, and doubled the panels' p99 of that time. Its 16 shards also read 900 MB from the log nodes at once, in replies of 4 MiB,
and a backup did the same. Thread priorities cover neither the log nodes' event loops nor the disk.

| Option | Verdict |
| --- | --- |
| Write files continuously, and only commit at the interval | Not built. A failed commit, a `TRUNCATE` or a moved lease would have to discard files ahead of any cut. |
| Sleep between shards, by an estimate of their rows | Not built. A wrong estimate either adds lag or spreads nothing. |
| **One shard at a time; the next starts early only if its share of half an interval has begun** | Chosen. It needs no estimate and never sleeps, so a small round stays short, and a slow one gets all writers. |

The period shrinks to nothing as the lag reaches an interval and a half, and is zero for a backlog and for `sonmar.tier`. Spread rounds and backups read 512 KiB at a time.
The price is up to 15 s more of tail in the workers. At 1M changes a second on the idle machine, the lag peaked at 44.5 s. The gain in the panels' p99 was not measured by itself.

## Not done

[tiering-catch-up.md](tiering-catch-up.md) continues from here.

- A random key is still tested against the Bloom filter of every file of its shard.
- Native memory has 4 KiB pages, so most misses in a key index also miss the TLB.
- Rounds still wait for their slowest part and for their commit. Two nodes behind a tunneled network reached 4.7M rows/s, no more than
  one on loopback: neither was always busy, and the three hosts of the log and the object store spent 45% of their CPU time in the kernel.
