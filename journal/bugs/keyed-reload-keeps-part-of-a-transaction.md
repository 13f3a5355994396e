# The reload of a keyed table kept one part of a concurrent transaction

- **Found by:** an independent tester, which is a model, in its check of [the reload's fix](keyed-reload-fails-beside-writers.md). No release had it.
- **How it showed:** Beside a writer of `(i, ...), (-i, ...)`, 9 of 10 reloads left statements whose loaded key overrode the load while their other key was removed.
- **Cause:** A `TRUNCATE` has two points, its cut and its later barrier. Readers drop the entries before the barrier, but `LaterWrites` repeated those since the cut.
- **Fix:** It skips the entries below the barrier's version.
- **Cost:** None.
- **Test:** `KeyedReloadTest.keepsOrRemovesEachConcurrentStatementWhole`.
