# Another cluster's cut token was accepted

- **Found by:** an independent tester, which is a model.
- **How it showed:** A token returned other rows on a cluster that had been created again.
- **Cause:** A token did not name its cluster, and its version and positions existed there too.
- **Fix:** A token ends in a hash of the cluster ID. A field of the cut was rejected: cuts are stored with idempotency keys, and seed `random()`, so reruns of saved cuts would have changed.
  The log ID was rejected, because a saved cut's token outlives a restore. Tokens without the suffix stay valid.
- **Cost:** Tokens are 9 characters longer.
- **Test:** `LogCutResolverTest.refusesTheTokenOfAnotherCluster`.
