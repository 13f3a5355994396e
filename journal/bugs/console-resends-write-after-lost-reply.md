# One click in the console applied a write twice

- **Found by:** a tester, which is a model.
- **How it showed:** A proxy closed the connection before the reply. Chromium sent the request again, and the page showed one `INSERT`.
- **Cause:** The console sent no idempotency key.
- **Fix:** Each run of a statement that starts with `INSERT`, `UPDATE`, `DELETE` or `WITH` has a random key. DDL and `CALL` accept none, and may still be repeated.
- **Cost:** The key's registration.
- **Test:** `ConsoleTest.givesEachWriteItsOwnIdempotencyKey`.
