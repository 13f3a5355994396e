# Tiering hung after a restore that lacked a shard's disks

- **Found by:** an independent tester, which is a model.
- **How it showed:** The restore reported no loss. No round committed for four minutes, and beside a saved cut no backup succeeded again.
- **Cause:** The restored commit shard kept records of the backup whose parts were on no disk. Reads there were refused as trimmed, while the trim position was lower, and two readers trusted that position.
- **Fix:** A leader of the commit shard raises the trim positions past every part that is gone before it serves.
- **Cost:** A new leader scans the untrimmed positions once.
- **Test:** `CorruptIndexRestoreTest.logIsTrimmedPastThePartsThatNoDiskHas`.
