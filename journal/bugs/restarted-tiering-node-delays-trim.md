# A restart of a tiering node stopped the trimming of the log

- **Found by:** the run at 3M changes a second; a tester, which is a model, then found the cause.
- **How it showed:** The log was not trimmed for four intervals after a restart, and never if the nodes restarted more often. Writes failed with `53100`.
- **Cause:** The cut to trim to was a field of the process, which took two intervals to use it. Nothing looked at the disks' space.
- **Fix:** A node that gains the job trims at once to the backup's cut of one interval ago. Every 2 s it also trims to a fresh cut if the log of any node takes three quarters of its space.
- **Wrong guess:** A disk that other files had filled counted as low too, and started a backup every 2 s that freed nothing. A tester, which is a model, saw it. Such a disk is now left out (`FullDiskTest.diskThatOthersHaveFilledStartsNoTrim`).
- **Rejected:** A stored target with a time needs the nodes' clocks, and one more object. The backups' cuts exist already.
- **Cost:** A cut round every 2 s. While space is low, workers read more from the offloaded log.
- **Test:** `LogTrimmerTest`.
