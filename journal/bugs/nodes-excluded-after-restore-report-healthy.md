# Nodes that could never join a restored cluster reported healthy

- **Found by:** an independent tester, which is a model.
- **How it showed:** An object store, a scanner and a worker were absent from `sonmar.nodes`, and `/health` was 200.
- **Cause:** Their sessions failed the check of the log ID, which only logged a warning. The object store failed it too, although it must run during a restore.
- **Fix:** A mismatch is a fatal error: the node is unhealthy, and its process exits with the two IDs, so that a supervisor restarts it. The object store holds no position, and is exempt. A restore refuses while a scanner runs.
- **Cost:** Running nodes exit if all metadata nodes are replaced by empty ones.
- **Test:** `ExcludedNodeTest`.
