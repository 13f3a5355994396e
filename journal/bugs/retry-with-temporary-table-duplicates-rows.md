# A retried load through a temporary table stored its rows twice

- **Found by:** an independent tester, which is a model.
- **How it showed:** A transaction set a key, filled a temporary table and copied it to a permanent one. Its retry on a new connection committed again.
- **Cause:** The first write took the key, and a key belongs to its table, which each session has for itself.
- **Fix:** A write to a temporary table takes no key. The recorded outcome omits such tables, whose drop would advise a second load, and the digests of DDL and of constant rows omit their schema.
  A retry fails with `55000` if later statements would otherwise read a relation of that name without its rows. One scope for `pg_temp.NAME` was rejected: unrelated jobs would share it.
- **Cost:** A transaction that writes only temporary tables cannot have a key.
- **Test:** `AccessControlTest.storesARetriedLoadThroughATemporaryTableOnce` and `refusesARetryThatLeavesATemporaryTableEmpty`.
