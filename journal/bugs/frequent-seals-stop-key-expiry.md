# Idempotency keys never expired while the commit shard's leader changed often

- **Found by:** an independent tester, which is a model. It saw duplicates after four times the retention, beside restarts and seals.
- **How it showed:** On separate processes with a retention of 30 s, one log node after the other was paused, every 6 s. After 149 s and 41 epochs, the key was still a duplicate.
- **Cause:** The [same mistake](frequent-seals-stop-trimming.md) as in the staging timeout. A leader continued the shard's clock from its saved value as of the start of its epoch, and saved it after a minute, or after the retention if that was shorter. A shorter epoch added nothing unless it wrote a run.
- **Fix:** A leader continues the clock from when its node first saw the saved value, in whichever epoch, and saves it every 10 s. That time follows the reading of the value, so no key expires early. In the same run, the key had expired at 43 s.
- **Rejected:** A clock for each node that only moves forward. A restarted leader stamps its runs with an earlier time, and such a node would then expire them early.
- **Cost:** One write to the metadata nodes every 10 s in place of 60 s, while key runs exist. A leader that has just restarted still loses its downtime and up to 10 s.
- **Test:** `KeyRunTest.expiresKeysOnTimeAlthoughTheLeaderChangesEveryFewSeconds`.
