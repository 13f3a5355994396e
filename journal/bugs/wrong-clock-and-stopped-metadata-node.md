# One zone's wrong clocks deleted current rows while a metadata node was down

- **Found by:** an independent tester, which is a model.
- **How it showed:** Retention removed 297 of 300 rows, and `now()` stayed a year ahead after the faults had ended.
- **Cause:** A process's first estimate was its own clock, which voted for the silent or slow server, so its zone had two of three votes. Timestamps of cuts never decreased.
- **Fix:** The time is unknown until all three servers have replied, or two whose clocks agree within 30 s. Until then, retention, expiry and new cuts fail with `58000`. The first poll
  doubles its timeout up to 3.2 s. Taking the earlier of two clocks was rejected: it is safe for retention, but gives a wrong `now()`. A cut's timestamp follows a step back of more than a minute.
- **Cost:** A gateway or tiering node that starts during both faults does not work until one of them ends.
- **Test:** `ClockConfirmationTest`, `LogCutResolverTest.timestampsRecoverFromAClockThatWasFarAhead`.
