# Three panels that the manual calls incremental are computed again

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** An idle view steps with a replaced content version; `bit_or` collects its rows on the gateway; a one-row `WITH` query is a join side in the view's key.
- **Test:** `documented-panels-not-incremental.sh` in `OpenBugTest`, expected to fail.
