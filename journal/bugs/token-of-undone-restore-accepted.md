# A token of an undone restore returned other rows

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** After a repeated restore, a token of the first one was accepted.
- **Cause:** Every restore of one source started at the same catalog version.
- **Fix:** A restore starts a million versions above the newest backup of any log of the cluster.
- **Cost:** None.
- **Test:** `RestoreRehearsalTest`.
