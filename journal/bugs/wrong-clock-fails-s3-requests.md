# A zone with wrong clocks could not use a real S3 server

- **Found by:** an independent tester, which is a model.
- **How it showed:** With its clocks 20 minutes ahead, a zone's gateway failed queries on SeaweedFS with `58030`. The stand-in does not check a request's time.
- **Cause:** Requests were signed with the local clock, and `RequestTimeTooSkewed` counted as a permanent error.
- **Fix:** That reply's `Date` corrects the endpoint's signing clock, and the request is retried. The cluster's clock was rejected: only the store's counts here.
- **Cost:** One refused request after each jump of a clock.
- **Test:** `ObjectStoreClockTest`.
