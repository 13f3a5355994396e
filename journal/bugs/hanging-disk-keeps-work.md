# A worker whose disk hangs keeps its work

**Found by** reading the code; it was a known issue.

**How it showed.** With the file system of one of two workers frozen for a minute, under inserts that made it spill, its `/health` stayed ready. The first scan ran into its timeout of 10 s. Later queries were answered.

**Cause.** Only an error made the disk suspect, and only a suspect disk was probed.

**Fix.** `DiskOperations` has the running calls on spill files and the reads of the archive cache. One that is 5 s old fails the probe, so the worker is isolated as after an error.
In the same run the first scan took 6.2 s, no query failed, and the worker was not ready until the disk was thawed. We did not build a periodic test write: it would also isolate a worker that does not need its disk, or whose disk is only busy.

**Cost.** A set insertion and removal for each system call. A busy disk that stalls one call for over 5 s moves the worker's work too.

**Test.** `SpillableMemoryTest.diskFailsItsProbeWhileAWriteHangs`.
