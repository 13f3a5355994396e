# A stopping gateway gave HTTP requests no time

- **Found by:** an independent tester, which is a model.
- **How it showed:** An upload or HTTP query that needed less than a second more lost its connection 0.15 to 0.3 s after SIGTERM. The manual promises running statements 2 s.
- **Cause:** The stop and the drain waited only for SQL sessions.
- **Fix:** Both also wait for the requests that the HTTP API is serving.
- **Cost:** Under steady HTTP traffic, a stop takes up to 2 s, and a drain up to `gateway.drain-timeout`.
- **Test:** `GatewayStopTest.stoppingGatewayWaitsForAnHttpStatement`. The drain has none.
