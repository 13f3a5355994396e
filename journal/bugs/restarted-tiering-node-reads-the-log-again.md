# A restarted tiering node read the whole log again before it trimmed it

- **Found by:** the rolling restart [at full size](../recovery-at-full-size.md#fourth-run-da3813f9), and then thread dumps during a second one.
- **How it showed:** Nothing was trimmed for over seven minutes after the tiering nodes' restart. Restarting log nodes copied the growing log, their disks filled, and writes failed with `53100` and fell 36 s behind.
- **Cause:** Before a trim, a process compares with the log each segment that it has not written itself. After a restart that was every entry of four minutes, read from disks that were busy with the log nodes' own copies.
  The node that had held the job in between did the same for all shards, and its peer's request waited for that.
- **Fix:** It compares a segment's first read and its last 16 entries. Indexes have checksums, and [the wrong ones](restore-drill-hides-live-rows.md) came from another log, which differs up to its end or ends elsewhere.
- **Cost:** A segment of another log that differs only in its middle is no longer noticed. Since each restore has its own prefix, no such log writes there.
- **Test:** `StoreOwnershipTest.restartedNodeDoesNotReadTheOffloadedLogAgain`.
