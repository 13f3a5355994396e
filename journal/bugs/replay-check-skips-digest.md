# A failed request hid a diverged metadata database

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** A log whose last transaction was a failed request passed the check with any tree.
- **Cause:** `ReplayCheck` compared only the last digest, and such a transaction has none.
- **Fix:** It compares the last digest that exists.
- **Cost:** None.
- **Test:** `ReplayCheckTest`.
