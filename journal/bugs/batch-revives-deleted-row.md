# A batch that wrote a key twice revived deleted rows

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** 200 point `UPDATE`s of 100 keys beside a `DELETE` brought dozens of rows back.
- **Cause:** The second statement read the first one's buffered row, but was conditional on its own, later cut. It relied on a conflict with the first one's entry, which is missing if that statement no longer matches.
- **Fix:** Consecutive conditional statements on one table form a `ConditionalRun`. It appends one net change for each key, conditional on the first statement's cut, and after a
  conflict replays all its statements on that key. A key that was not stored as it was buffered is marked as diverged, and later runs read it again.
- **Rejected:** Refusing a repeated key breaks batches that work. One net change for each table would reorder the tables' writes, so that a row saying "done" could precede its data.
  Checking each statement by itself turns most conflicts into `40003`, because the first one is then stored.
- **Cost:** A buffered statement counts 1 KiB for its plan, and an indexed key 48 bytes more.
- **Test:** `BufferedDependencyTest.batchDoesNotReviveARowThatIsDeletedBetweenItsUpdates`, and `TransactionHistoryTest`.
