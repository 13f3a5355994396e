# A node that started during a restore sometimes exited

- **Found by:** a model that repeated the case of [an earlier bug](tiering-node-started-during-restore.md).
- **How it showed:** In 2 of 6 runs the start failed with "the metadata was replaced". No data was lost.
- **Cause:** The session of a paused, starting node expired, and its next session showed the restored log.
- **Fix:** A node that has not finished its start closes everything and starts again after this error, or after a metadata request has timed out. Log and metadata nodes still exit.
- **Cost:** None.
- **Test:** `TieringRecoveryTest.nodeStartsOverIfItsMetadataIsReplacedDuringItsStart`.
