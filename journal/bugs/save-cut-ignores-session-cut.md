# `save_cut` saved a fresh cut in a session that read an older one

- **Found by:** an independent tester, which is a model.
- **How it showed:** A `REPEATABLE READ` transaction read a sum of 100, and the cut that it saved gave 1,100.
- **Cause:** A procedure's arguments were always evaluated at a fresh cut.
- **Fix:** Queries and `save_cut` choose their cut with one method, `GatewaySession.acquireReadCut`. The other procedures take only a name, and act on the latest state.
- **Cost:** None.
- **Test:** `CompleteResultTest.savesTheCutThatTheSessionReads`.
