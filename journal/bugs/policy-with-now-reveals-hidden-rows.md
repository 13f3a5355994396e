# A policy with `expires > now()` revealed hidden rows in errors and counts

- **Found by:** an independent tester, which is a model.
- **How it showed:** From the third execution on, a query failed with the text of a hidden row, and `groups_received` counted the hidden rows that matched a pattern.
  A policy on the time column leaked the same error through the mirror of a role with a slightly wider window.
- **Cause:** A derived aggregation deferred every conjunct with the current time to the gateway, also the policy's, so the view and the mirror ran the query's expressions on hidden rows.
- **Fix:** A policy is a [barrier](../security-barriers.md). It is deferred only if the view and the moving conditions do nothing but read and compare columns, and the query reports no counts.
  A policy on the time column is a part of the view's key. Without a policy, `0A000` for a value in a mirror now leaves the answer to the ordinary plan, as other errors of values do.
- **Cost:** Other panels under such a policy are computed at each refresh.
- **Test:** `SecurityBarrierTest.policyHidesRowsFromEveryQuery`, `ordinaryConditionWithTheCurrentTimeGuardsTheNextOne` and `policyOnTheTimeSharesNoMirrorWithAWiderWindow`.
