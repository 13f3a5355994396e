# A temporary 404 ended every tiering node

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** One read that missed a marker object was a fatal error.
- **Cause:** A missing marker always counted as a wrong store.
- **Fix:** A node that has read the markers before stops its tasks, is unhealthy, and reads them again every 2 s.
- **Cost:** A node that starts during the fault still exits, since it cannot tell it from a wrong store.
- **Test:** `StoreOwnershipTest.nodeIsUnhealthyOnlyWhileAMarkerIsMissing`.
