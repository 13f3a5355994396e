# Two restores of one backup accepted each other's cut tokens

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** A token of one log resolved on the other, where its positions may hold other rows.
- **Cause:** A token named the cluster ID, which a restore keeps.
- **Fix:** It names the log ID. A token of another log is accepted only if a saved cut equals it.
- **Cost:** None.
- **Test:** `LogCutResolverTest.restoredLogRefusesTheTokensOfItsSiblingAndItsAncestor`.
