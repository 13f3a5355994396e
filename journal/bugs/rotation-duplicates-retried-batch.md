# A table rotation made the producer store events twice

- **Found by:** a tester, which is a model. It was a regression of [the guard of reused names](late-write-lands-in-renamed-table.md).
- **How it showed:** Beside rotations, 1,025,400 events were acknowledged and 1,026,098 stored.
- **Cause:** The guard failed a partly stored write with `40003`. The retry went to the new table, which did not know its key.
- **Fix:** A write of which a part may be stored, also by an earlier attempt, completes in the renamed table. The appender waits for its parts in flight before it decides.
  If the swap held a write lock, it has read the table, and its copy would lack the rest. A write with a key then fails with `55006` (HTTP 409), which the producer reports as `UNKNOWN`.
- **Rejected:** `0A000`, as for a dropped column. It is HTTP 400, on which the producer splits the batch and sends it again with new keys.
- **Cost:** After `55006` the write stays partial and the producer stops. A producer of cdba4a43 reports it as `NOT_WRITTEN`. As in cdba4a43, the rest of a write can arrive in a table just after its rotation.
- **Since then:** Completing in the renamed table lost rows, and [was undone](started-write-escapes-name-guard.md). A retry after a lost reply was [a bug of its own](rotation-duplicates-batch-after-lost-reply.md).
- **Test:** `ReusedNameTest`, and `EventProducerTest.aPartlyStoredBatchOfAReplacedTableIsNotSentAgain`.
