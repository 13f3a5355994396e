# Recording tiering progress

## The problem

A union read takes rows from an archive snapshot and from the log beyond it. If the snapshot and the log offsets that go with
it ever disagree, rows are counted twice or not at all. So the offsets must change atomically with the snapshot, survive a
tiering node that pauses or loses a reply, and stay available for every snapshot that a cut can still name.

## How existing systems do it

This summarizes a reading of their source and documentation as of 2026 (Fluss main, Iceberg 1.12, Pinot, Druid, Moonlink). We ran
none of them for it.

| System | Where progress is kept | Why it is not enough here |
| --- | --- | --- |
| Apache Fluss | An offsets file, named in the lake snapshot and again in ZooKeeper. Readers use the ZooKeeper copy. | There are two commits, and the next round repairs a crash between them. The lake commit is not fenced, so a timed-out job and its replacement can archive the same range (fluss#2648). By default older offsets are deleted. |
| Moonlink | One log sequence number in a snapshot property | It is atomic, but has one writer, one number for the whole table, and no exact replay. |
| Pinot hybrid tables | A time boundary between the offline and real-time tables | An event that arrives late, behind the boundary, is in neither answer. |
| Druid | Offsets and segment records in one metadata transaction | It is atomic, but the offsets fence ingestion and are not a version that a query can name. |
| Iceberg Kafka Connect | Control-topic offsets in a snapshot property, rechecked on each attempt | They are not the source's offsets, and a reader must walk ancestors to find them. |
| Iceberg Flink sink | A checkpoint ID in a snapshot property | It only prevents a second write, and the plain sink does not recheck it on retry (iceberg#17901). |
| Redpanda | A coordinator offset in the snapshot; partition offsets in the coordinator | The snapshot alone does not say what it covers. |

## What we chose

We took Fluss's side file, Druid's single transaction and Kafka Connect's recheck.

- Every snapshot names an immutable offsets file in its summary, and the commit is one ZooKeeper `multi` that replaces the table's
  pointer and checks the task's lease. There is no second record to repair.
- The offsets are in a file because each metadata file repeats every retained summary. In an experiment with 300 snapshots, 4,096
  offsets in the summary made the metadata 13 MB in place of 0.3 MB, and a commit 126 ms in place of 47 ms.
- Iceberg never sees a conflict. In the same experiment its automatic retry applied an append twice and moved the offsets back from
  200 to 100. `StagedTableOperations` gives it one fixed parent in memory; `ArchiveCommitter` does the compare-and-set, and rechecks
  the start offsets, the affected files and the import ledger before it builds on another head.
- After an unknown outcome the committer resends the same compare-and-set until it is decided. Pointers never repeat, so a
  decided resend also decides the original.
- A metadata file keeps only its current snapshot, since each catalog version names its own file. Metadata size then does not depend on
  `cut.retention` or on an old pin. The cost is that outside engines cannot time-travel from the newest file.

## Expiry: one mark-and-sweep pass

Deleting replaced files, failed attempts, a dead lease's uploads and dropped tables could be four mechanisms, and the worst
public bugs are in the second (iceberg#5752 deletes a live manifest list after a lost reply). We have one: list the table's objects,
read the held leases, read the retained catalog versions, and delete what none of them refers to. No failure path deletes a data file.
A pass costs a listing of the whole table. That is fine at thousands of files; at millions it will need a per-commit list of replaced
objects, with the sweep kept as a rare pass. [metadata-scale.md](metadata-scale.md) did that.

## Compaction: take turns

A file that gets a new deletion vector in every round can never be compacted optimistically. One answer is to remap the late deletes to
the new files, which caused repeated bugs in Moonlink (#1042, #1172, #1834). We chose the other: rounds and compaction passes take turns
on a fair lock, and both are bounded. The cost is that a pass, at most 2M rows per writer thread, adds its duration to the tiering lag.

One gap is known. A keyed import checks the log and then commits, so a first write can land between the two. The result equals that
of the import followed by the write, and a tiering round that missed the import is refused and repeated.
