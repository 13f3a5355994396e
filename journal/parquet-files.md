# Writing and reading Parquet

## The problem

Tiering must encode 3M rows/s, an import 500M rows in minutes, and workers should scan at least 50M rows/s per core. Rows are
already columns in memory.

## Writing

| Option | M rows/s on one core | Note |
| --- | --- | --- |
| Iceberg's generic writer | 0.8 to 0.9 | Takes a record per row, and needs 50 MB of Hadoop jars |
| trino-parquet's writer | 1.3 | |
| parquet-java's column writers, defaults | 1.1 to 1.2 | |
| The same, no dictionary on high-cardinality columns, zstd 1 | 2.3 to 3.5 | Scans of its files fell to 33M rows/s, 70 to 77% of it in zstd |

Those figures are from an earlier experiment (5M rows, 8 columns, a busy 8-vCPU EPYC). They showed that a fast writer with plain values
makes slow scans. So we encode pages ourselves, a whole column at a time: bit-packed deltas or dictionary indexes, which are about as
small as zstd makes plain values, and no compression where it saves less than a fifth. In a file of the events below, only one of 11
columns was compressed. We did not time the encoder alone, so there is no figure that compares with the table.

Iceberg's generic reader reads these files in `ArchiveFormatTest`, and DuckDB read them in a manual check.

## Reading

We use trino-parquet's column decoders without its file reader, and give them physical types only. The arrays that they return become
our vectors without a copy, and dictionaries stay dictionaries. Parsing the footer and page headers ourselves also avoids two limits
that matter to imports: Trino lower-cases column names, and rejects `LZ4_RAW`.

## Measurements

100M synthetic events of 8 columns over 20 days, written by DuckDB. One JVM with a 16 GB heap held the object-store stand-in (no added
latency), ZooKeeper and an in-memory log of 4 shards. The machine had 32 vCPUs and other work kept its load average near 40, so these
are lower bounds, and the rows with one figure are single runs.

| Step | Result |
| --- | --- |
| Import of one 100M-row file | 20 and 22 s; 15.3 bytes a row, hidden columns included |
| Import of 2,001 daily files, 40M rows | 8.4 s append-only; 6.2 s keyed, with the duplicate check |
| One `CALL sonmar.tier` of 9.9M rows, 4 threads | 2.4 to 4.4M rows/s append-only; 2.7 to 2.8M keyed |
| Decoding cached chunks, one thread: store and amount | 245 to 283M rows/s |
| The same: time, channel, kind and amount | 107 to 114M rows/s |
| The same: all 8 columns | 46 to 55M rows/s |

On a real local cluster on the same busy machine, with 20 ms of object-store latency and 5% failed requests, `bin/sonmar import` loaded
140M rows from 2,002 files in 28 s, and 40M keyed rows in 12 s (one run each, process start included).

The scan rows time decoding only, with no filter or aggregate. The write profile is flat: the largest item, 11%, is comparing strings
to rebuild dictionaries, which concatenating the batches had flattened.

## Late rows

With one file per day, a round that updates orders from six years would write 2,200 files for each of 16 shards. So the table has a
second, unpartitioned spec: days with fewer than 16,384 rows in a write share one sorted file with smaller row groups. Compaction merges
those files, and a day that has gathered enough rows then gets its own. The weak case is an import whose rows are in random order over
years: each file then spans the whole period, and only its row groups prune.
