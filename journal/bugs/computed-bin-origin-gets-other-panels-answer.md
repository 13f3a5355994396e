# A panel with a computed `date_bin` origin returned another panel's answer

- **Found by:** an independent tester, which is a model.
- **How it showed:** The panel returned the count of a plain panel, which then failed with `XX000`. With an origin that was NULL, a sum had all rows instead of none.
- **Cause:** A view's key lost information: time conditions were replaced from the leaves up by one placeholder, so a condition that contained another became one
  placeholder with two conditions. A bin is also bounded whatever its origin is, so the comparison counted as one that is NULL only if the time is.
- **Fix:** Conditions are taken out from the top down, and each leaves its own index, so the key and the conditions together are the whole fragment. A time condition
  uses the column once; any other comparison stays in the key.
- **Cost:** A panel that compares such a bin with `now()` is not incremental.
- **Test:** `SharedStateTest`.
