# A full log disk and a stopped log node stop all reads

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** A follower's loss fences the epoch, and the seal then waits for a second copy, which the full disk cannot take.
- **Test:** `full-disk-and-stopped-node-stop-reads.sh` in `OpenBugTest`, expected to fail.
