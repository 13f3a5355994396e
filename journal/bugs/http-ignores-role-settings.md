# HTTP requests ignored a role's settings

- **Found by:** an independent tester, which is a model.
- **How it showed:** A query ran for 9 to 16 s under a `statement_timeout` of 200 ms, and a read-only role stored events.
- **Cause:** Only the PostgreSQL protocol started the timer, and an upload has no session.
- **Fix:** Both endpoints use the protocol's canceler. An upload reads the variables with which its user's session would start, and follows `role` and `TimeZone` too. Arrow keeps its documented UTC.
  The read-only check runs with the check of privileges, so a commit under a later catalog repeats it.
- **Cost:** An upload parses its role's settings twice; that was not measured.
- **Test:** `HttpApiTest.appliesTheSettingsOfTheRole`.
