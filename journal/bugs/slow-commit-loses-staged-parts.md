# A commit that outlasted `log.staging-timeout` started over

- **Found by:** a model's reading of the code. It was shown in the simulation, and not on real processes.
- **How it showed:** The floor passed the first parts of a commit that was still staging or replaying. The commit staged all parts again, which took as long.
- **Cause:** A shard's leader could not tell a slow commit from an abandoned one.
- **Fix:** A commit of 1 MiB or more renews the timeout of its first part in each shard every second (`PartRetainer`). A full disk still overrides that.
- **Rejected:** Staging only the expired parts again: meanwhile as many others expire.
- **Cost:** One call a second to each shard of such a commit, after its first second.
- **Tests:** `CommitScenarioTest.keepsAnUnlistedPartForAsLongAsItsCommitRetainsIt` and `ConflictReplayTest.aSlowCommitRetainsItsStagedParts`.
