# An idle log kept erased rows in its files

- **Found by:** a review by a model, from the manual.
- **How it showed:** While no table was written, the bytes of trimmed entries stayed on the log nodes with no bound.
- **Cause:** A log node leaves a file only when it appends, and the last commit record stays until a later one is trimmed.
- **Fix:** The tiering node commits an entry without rows to each shard that has had none for ten minutes. The next trim then frees the old file. On an idle cluster of real processes, an erased value left the three log disks 21 minutes after `removed_at`.
- **What remains:** The ten minutes are counted in the process, so a tiering node that restarts more often than that writes no such entry.
- **Rejected:** Copying the retained entries out of an old file would change the write-ahead log, whose summaries hold idempotency keys.
- **Cost:** One commit every 20 minutes on an idle cluster.
- **Test:** `LogTrimmerTest.idleShardGetsAnEntrySoThatItsFilesAreReplaced`, with `ScrubTest.trimmedEntriesLeaveAQuietDisk` for the log's part.
