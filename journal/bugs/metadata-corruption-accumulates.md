# Corruption accumulated on running metadata nodes

- **Found by:** an independent tester, which is a model.
- **How it showed:** One byte of a snapshot changed on each of two nodes, with `/health` 200 in between. After the next restart no quorum formed.
- **Cause:** A node verified its files only at its start.
- **Fix:** `DatabaseScrubber` reads the newest snapshot, the logs and the epoch files of a serving peer, past the page cache. At damage it rolls the log, commits a transaction,
  writes and verifies a snapshot, and only then deletes the older files. Epoch files are rewritten from memory.
- **Rejected:** Stopping the peer and copying the others' database, because a false positive, or damage on two nodes, would stop the quorum. Loading the database as the start does, which doubles the tree's heap.
  A periodic snapshot alone, which leaves a corrupt log in place.
- **Cost:** A pass every 10 s, or less often, so that it reads at most 2 MiB a second on average.
- **Test:** `EnsembleScrubTest`.
