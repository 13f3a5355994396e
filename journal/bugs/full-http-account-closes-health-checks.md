# A gateway with too many open HTTP requests did not answer its health checks

- **Found by:** reading [the fix that counts those requests](open-http-uploads-kill-gateway.md).
- **How it showed:** Once stalled requests filled their account, the gateway closed every new connection, also those of `/health` and `/metrics`.
- **Cause:** A request is admitted before its path is read, and an admitted one may stall without end.
- **Fix:** The last eighth of the account is for overflow requests. Those for monitoring are answered, and the others get 503. When half of that eighth is in use, each new one disconnects the oldest.
  A reserve alone would fill with stalled requests too, and a timeout would leave it full between two expiries.
- **Cost:** An eighth fewer concurrent queries over HTTP. A burst that arrives faster than the oldest requests end still has its connections closed while it lasts.
- **Test:** `UploadHeapTest.answersMonitoringWhileStalledRequestsFillTheirMemory`.
