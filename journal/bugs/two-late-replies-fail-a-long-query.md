# Two late replies failed a long query whose worker was alive

- **Found by:** `WideResultHeapTest`, once, on an overloaded machine.
- **How it showed:** A scan was repeated after one late reply, ran for over `query.retry-timeout`, and failed with `58000` at a second one.
- **Cause:** The timeout ran from the first failure, and so counted the work of the next attempt as an outage.
- **Fix:** A worker that has replied since the first failure gets six attempts, whatever their time. A silent one still fails the query at the timeout.
- **Cost:** A scan that fails each time after long work is run up to six times.
- **Test:** `WorkerClientTest`.
