# A hung token service stalled tiering, and expired credentials were not replaced

- **Found by:** an independent tester, which is a model.
- **How it showed:** On separate processes with a role whose credentials last 200 s, a stand-in for the token service stopped answering. A `sonmar.tier` then did not end within 60 s, although the credentials were valid. `ExpiredToken` was found in the code, and shown only against the test's stand-in for S3.
- **Cause:** The SDK renews credentials early on the thread of a request, and retried each attempt of 10 s. `ExpiredToken` has status 400, which counted as permanent, and the rejected credentials stayed cached.
- **Fix:** All sources renew in the background, and only the store retries, within `object-store.request-timeout`. `ExpiredToken` discards the cached credentials, at most once a second, and the request is repeated. A fixed token still fails at once. The same run had 37 rounds, of at most 1 s.
- **Cost:** An idle node renews its credentials too. From a minute before they expire, requests still wait for the token service, and fail without it.
- **Test:** `ObjectStoreAccessTest.hungTokenServiceDelaysNoRequestWhileTheCredentialsAreValid` and `repeatsARequestWithNewCredentialsAfterExpiredToken`.
