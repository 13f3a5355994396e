# Workers that restarted together waited 30 s for each other

A developer, which is a model, found it in the logs of `bench failover --faults kill:worker`.

**Symptom.** One worker was warm after 5 s and served every refresh. The other logged `worker.send-views ... failed: no reply`, and was warm after 35 s.

**Cause.** Only a worker that has been warm sends its views, but one is warm as soon as it has restored them. It then stepped each view over history before sending it, and those steps waited for the changes and the rows.

**Fix.** While a worker restores views or loads their rows, it describes no working set and sends no view. One that copies from a peer waits for its own restored rows too, so a rolling restart always finds a source.

**Test.** `ViewRecoveryTest.workerIsReloadingFromItsStartUntilTheWindowIsResident` covers the state on which `WarmUp` decides. No test reproduces the race between processes; [the runs](../saved-views.md) show it.
