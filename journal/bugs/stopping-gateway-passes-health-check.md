# A stopping gateway canceled panels while it still passed its health check

- **Found by:** the rolling restart [at full size](../recovery-at-full-size.md#fourth-run-da3813f9).
- **How it showed:** About 50 panels failed at each gateway's stop, although none had failed when one was killed.
- **Cause:** It closed its SQL connections first and its HTTP port last. The load balancer repeats a failed request elsewhere only if the gateway then fails `/health`.
- **Fix:** Every node fails `/health` from the start of its stop, and a gateway gives its running statements 2 s.
- **Cost:** A busy gateway stops 2 s later.
- **Test:** `GatewayStopTest`.
