# An overlapping retry truncated a row that was not copied

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A retry of a copy and `TRUNCATE` began while the first copy ran, and removed a row that had arrived in between.
- **Cause:** It adopted the first attempt's rows at its commit, but kept its own cut for the later checks.
- **Fix:** Which writes are retries is recorded after their commit. A block with destructive DDL that finds another attempt at its commit gives `40003`.
- **Cost:** None was measured.
- **Test:** `DestructiveRetryTest.overtakenAttemptKeepsAnUncopiedRow`.
