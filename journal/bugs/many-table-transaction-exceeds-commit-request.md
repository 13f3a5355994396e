# A transaction on many keyed tables exceeded the size of a commit request

- **Found by:** an independent tester, which is a model.
- **How it showed:** `54000` for 65,000 rows in each of 34 tables, while 66,000 rows committed.
- **Cause:** The key hashes were limited for each table, but not in sum. A key's outcome also grew by 5 bytes with each statement.
- **Fix:** A request that exceeds the limit names all rows of some tables instead of their hashes, wherever those come from. Written keys go first, since a wider condition could delay the commit itself.
  An outcome has digests for the first 65,536 writes, and runs of equal row counts for the others. The digest of the whole transaction still decides whether it is a retry.
- **Cost:** Such a commit makes concurrent statements on those tables check their keys again, as one of more than 65,536 keys does.
- **What remains:** Each further idempotency key of a transaction has an outcome of its own, so about 100,000 keys in one transaction still reach the limit (computed; `IdempotentRetryTest.theOutcomesOfVeryManyKeysFitInACommitRequest` is expected to fail).
  The keys would have to share one outcome in the log's index, which was not attempted. A transaction of 1.8 million statements with one key commits, and its retry changes nothing.
- **Test:** `ProposalTest`, `RecordedOutcomeTest.writesWithoutADigestTakeSpaceOnlyWhereTheirRowCountChanges`.
