# A running metadata node did not recreate its database directory

- **Found by:** testers, which are models.
- **How it showed:** After `version-2` was removed, the node stayed unhealthy until a restart. Removing only its files was repaired.
- **Cause:** The repair began by listing that directory.
- **Fix:** It creates the directory first.
- **Cost:** One fsync for each repair.
- **Test:** `EnsembleScrubTest`, with `MISSING_DIRECTORY`.
