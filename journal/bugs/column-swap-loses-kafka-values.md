# A Kafka source stored values in the former column after a swap

- **Found by:** a tester, which is a model.
- **How it showed:** After swaps of `amount`, 13 of 50 rows had their value only in `amount_old`.
- **Cause:** A source was exempt from `ReusedNameGuard` for its columns as well as for its table.
- **Fix:** It is exempt only for the table's name. The refused batch is decoded again, as after a drop.
- **Limit:** A swap that also renamed a column of the bucket key was [fixed later](kafka-swap-with-renamed-bucket-key.md).
- **Cost:** The task restarts.
- **Test:** `ReusedNameTest.aStreamDoesNotFollowAReplacedColumn`.
