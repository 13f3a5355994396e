# One corrupt unacknowledged entry stops all reads

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** A seal waits to copy the longest log, whose only copy is corrupt.
- **Test:** `corrupt-unacknowledged-entry-blocks-seal.sh` in `OpenBugTest`, expected to fail.
