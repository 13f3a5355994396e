# `DISTINCT ON` selected rows by one draw of `random()` and returned another

- **Found by:** a tester, which is a model.
- **How it showed:** `SELECT DISTINCT ON (k) floor(random() * 10) AS k ... ORDER BY k` returned repeated keys. Two copies of such a key outside the select list gave `42P10`, or 100 groups instead of 10.
- **Cause:** The outputs were evaluated again above the window that selects the rows, where `random()` hashes other row identities. A key was matched with the outputs, but not with other keys.
- **Fix:** A volatile key becomes a column below the window, which equal outputs read. A key also matches the earlier keys.
- **Cost:** Such a query gives other rows at a token from before the upgrade.
- **Later:** [Volatile calls](../volatile-calls.md) fixed the copies in `OVER (...)` and in aggregates.
- **Test:** `RandomKeyTest`.
