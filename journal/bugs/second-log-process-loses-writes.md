# A second process opened a running node's data directory

- **Found by:** an independent tester, which is a model.
- **How it showed:** With the default ports, repeated start commands of the log nodes lost 23 of about 2,600 acknowledged rows.
- **Cause:** Nothing locked the directory. The new process had the old one's disk ID, and so counted in a seal without the entries that the old one had acknowledged since.
- **Fix:** Every role locks `node.lock` before it opens anything else. It waits up to 5 s, because a killed process holds its lock until it is gone. A file with the process ID was rejected: it is meaningless between containers.
- **Cost:** None.
- **Test:** `DataDirectoryLockTest`, `ExcludedNodeTest.secondProcessOfANodeExits`.
