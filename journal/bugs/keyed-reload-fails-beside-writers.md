# The reload of a keyed table never succeeded beside steady writers

- **Found by:** a model's review of the changed tests. In 032aa99f a message's `TRUNCATE` committed before its load, so it succeeded, but not atomically.
- **How it showed:** `TRUNCATE t; COPY t ...` failed with `40001` if anyone wrote to `t` meanwhile.
- **Cause:** Only append-only tables could [truncate at the statement's barrier](../transaction-semantics.md#writers-during-a-truncate). In a keyed table, an `UPDATE` since then would restore a removed row, and the load would overwrite later upserts.
- **Fix:** A keyed table gets that boundary too, with two more rules. A commit whose changes depend on the table's rows writes a marker, which fails the reload. And `LaterWrites` appends the log's changes of the loaded keys after the load,
  on the condition that those keys have no further change. That converges like any replay, through a reservation.
  Beside four writers on two gateways, seven reloads of 100 to 500,000 rows committed in 0.2 to 0.6 s. No write took more than 0.2 s, and every key had the expected row.
- **Rejected:** Discarding a concurrent `UPDATE` as if it preceded the reload, which is [a reported loss](reload-erases-writes-made-during-its-load.md). A marker with a key: all conditional commits of a table would queue behind one that waits for a reservation.
- **Cost:** One more barrier for a keyed `TRUNCATE` that is not its transaction's last statement. An `INSERT ... SELECT` into a keyed table is no longer committed in a group. The repeated changes take the replay's memory and new offsets.
- **Open:** A concurrent `UPDATE`, `DELETE`, `MERGE`, partial upsert or any write to a table with a version column still fails the reload. So does any write beside `DROP` and `CREATE`, or beside a rotation that copies the table. Those need writers to wait.
  An `ON CONFLICT` statement that is running when the reload commits fails with `40001`, as at any `TRUNCATE`.
- **Tests:** `reloadOfAKeyedTablePrecedesTheUpsertsDuringItsLoad` and `reloadOfAKeyedTableFailsBesideAWriteThatHasReadIt` of `ConcurrentMessageTest`.
