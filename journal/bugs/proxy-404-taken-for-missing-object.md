# A proxy's 404 counted as a missing object

- **Found by:** an independent tester, which is a model.
- **How it showed:** While a proxy had no route to the object store, a query failed with `58P01` at once, and a starting tiering node exited.
- **Cause:** Every 404 but `NoSuchBucket` meant a missing object, and was not retried.
- **Fix:** Only `NoSuchKey` does. Any other 404 is retried like a 503.
- **Cost:** A wrong endpoint that answers 404 is reported only after `object-store.request-timeout`.
- **Test:** `ObjectStoreTimeoutTest.onlyTheErrorCodeOfTheStoreMeansAMissingObject`.
