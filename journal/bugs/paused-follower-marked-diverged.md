# A metadata follower that paused after a snapshot was marked as diverged

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** After a pause of 15 s, the first transaction that the snapshot already held counted as a divergence.
- **Cause:** The time in which digests may differ after a leader's snapshot was measured only on the local clock.
- **Fix:** It must also pass in the transactions' own times.
- **Cost:** A true divergence just after a snapshot is found up to 15 s later.
- **Test:** `VerifiedDatabaseTest`.
