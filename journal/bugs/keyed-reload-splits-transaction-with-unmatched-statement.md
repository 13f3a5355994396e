# A keyed reload split a transaction whose first statement had changed no row

- **Found by:** an independent tester, which is a model, in its check of [the reload's fix](keyed-reload-fails-beside-writers.md).
- **How it showed:** During a reload, `DELETE ... WHERE order_id = 5; INSERT (5, 1)` left line 1 of the writer and line 2 of the reload. `ON CONFLICT DO NOTHING` of an old key with a further `INSERT` left only the second row.
- **Cause:** Only a statement with changes marked the table as read. One without changes thus preceded the reload, while the `INSERT` followed it.
- **Fix:** A commit writes the marker if any of its statements has read the table's rows. If the `TRUNCATE` commits first, such a transaction with changes of that table fails with `40001`.
- **Cost:** That error is new, and those transactions are no longer committed in a group.
- **Test:** Two cases of `ConcurrentMessageTest.reloadOfAKeyedTableFailsBesideAWriteThatHasReadIt`, and `KeyedReloadTest.transactionThatHasSkippedAStoredKeyFailsAfterAReload`.
