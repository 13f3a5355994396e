# The union read: tails, supersession and the key locator

## Problem

A query must see a snapshot plus the log beyond it, at any retained cut, with the newest version of each key. Fluss loads a
bucket's whole tail into a heap map for every query: with 2M updates and 8 clients it fell from 1.2 to 0.2 queries/s and filled
a 12 GB heap. Our tail can reach hundreds of millions of changes when tiering stalls, so the merge cannot be per query.

The choices below were made by reasoning about correctness and cost; alternatives were not built or timed.

## Decisions

**Offsets are derived, not stored.** A leader would have to decode each payload and keep 4,096 counters for each table to assign
offsets, and recover them on failover. Tiering always stops at an entry boundary and records both the shard positions and the
bucket offsets, so a reader can count from there. The log server therefore treats payloads as opaque bytes. The cost is that
`sonmar.cut_offsets` asks the workers to count the tail.

**Tails are pulled.** A query reads its shard up to the cut if the tail is behind, and a background follower reads every
100 ms so that little is left. The alternative was one pushed stream for each shard, demultiplexed by table. It needs a second
code path for an old cut, whose range has been freed, and a rule for tables that the stream meets before the catalog names them.
With pulling, an old cut builds a `ShardTail` of its own from the same code, and so does a tiering round.

**A mark is a position, not a bit.** Each row of a keyed chunk or file has 8 bytes: the position of the first change that
replaced it. Visibility is `mark >= end`, so concurrent queries at different cuts share one array and take no lock. A bitmap for
each cut would be smaller, but must be copied or rebuilt for each query.

**A file's marks belong to the file, not to a snapshot.** The first idea was to keep supersession state for each snapshot and
carry it over at each commit, which is where other systems have revived deleted rows. It is unnecessary. Any log range that
starts at a snapshot holding the file is newer than all of the file's rows, so a change to one of its keys in such a range
always supersedes the row. Marks are the minimum over the ranges applied so far, and a set of applied positions says what is
missing. A compacted file is a new file and starts empty; an older cut applies an earlier range. Nothing is carried over.

**Files are indexed on first use.** The locator builds an off-heap hash table of a file's keys when a query or a tiering round
first needs that file, so a query that prunes a file by time never pays for it. Tiering finds candidate files from key
statistics, with the changed keys summarized as up to 1,024 ranges that split at the widest gaps; one range from minimum to
maximum would select every file after a single update of an old key. For random keys every file of the shard is a candidate and
must be indexed (about 32 bytes a row with its marks). That does not reach a six-year table; it needs a sorted index
committed with the snapshot. [Compressed indexes of row groups](key-locator.md) replaced these tables later.

**Keys have a fixed width.** One or two integer columns are stored as they are. Other keys are stored as 128 bits of SHA-256,
which avoids an arena for key bytes and a second memory access on each probe. A faster non-cryptographic hash was rejected
because users choose the keys and a collision would hide a row.

**Off-heap memory is freed by the collector.** Reference counts would free it sooner, but one missed count is a read of freed
memory in a query that outlives a trim. Segments die in the old generation without filling it, so `SpillableMemory` requests a
concurrent collection after each third of its budget. Past the budget it maps temporary files, which it first writes in full
so that a full disk is an error and not a fault.

**A worker's output is used only when it is complete.** The gateway buffers a worker's pages until the receipts arrive, so a
retry on another worker cannot count a row twice. Workers answer every poll within 250 ms, also when the scan is still running,
which separates a dead worker from a 40-second query.
