# Idempotency keys alone filled the log's disks

- **Found by:** the developers, which are models, as a limit of [lagging tiering](lagging-tiering-fills-log-disks.md).
- **How it showed:** On separate processes with log disks of 4 MiB, 14,720 keys filled them. Then 100 of 100 inserts without a key failed with `53100`, and so did 74 of 74 retries of committed transactions.
- **Cause:** A trim frees entries but no unexpired key, and keys had a limit only in the heap.
- **Fix:** Keys, stored or reserved, may use half of the space that the log can use. Each node reports that in its heartbeats, and a commit with a new key needs two replicas below the limit. `sonmar_log_idempotency_usage` is the higher of the heap's and the disk's fraction.
  In the same run, new keys were refused after 11,360. All 57 retries were duplicates, and 98 of 100 inserts of 5,000 rows succeeded. The other two got `53100`, presumably because the remaining 1.4 MiB filled between two trims.
- **Cost:** A disk holds half as many keys. The refusal of new keys is necessary, in the heap too: the alternative is to forget a key within its hour.
- **Test:** `FullDiskTest.keysLeaveRoomForWritesWithoutAKey`.
