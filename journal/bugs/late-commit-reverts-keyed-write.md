# A late COMMIT reverted the write of its retry

- **Found by:** a tester, which is a model.
- **How it showed:** A gateway was paused before the `COMMIT` of an `INSERT` without a key, and one of the same row with a key. When it resumed after the retry, the first row replaced the second.
- **Cause:** Only conditional appends asked whether another attempt had stored the later write.
- **Fix:** Rows that a later write with a key replaces are appended on condition that they are unchanged since a cut after which that write had no part. A check at the commit alone would miss a pause before the append.
- **Cost:** Such an `INSERT` takes a cut round and a lookup for each part of a shard. The late attempt gets `40003`.
- **Test:** `TransactionRetryTest.lateCommitDoesNotInsertOverTheStoredLoad` and the two after it.
