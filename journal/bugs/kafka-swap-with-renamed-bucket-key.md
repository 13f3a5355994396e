# A Kafka batch ignored a column swap that renamed its bucket key

- **Found by:** reading the code, by a model.
- **How it showed:** A pending batch stored `amount` only in `old_amount` after a swap that also renamed the bucket key.
- **Cause:** Some shards may have the batch already, so a second decoding must route each record as the first did. With another name of the key it would not, so `ReusedNameGuard` exempted such batches.
- **Fix:** The exemption is gone. The second decoding keeps the key's former names and types. If another column has taken a key's name, that column gets the field, and the key keeps the values of the first decoding.
- **Cost:** If the replaced key column is `NOT NULL`, the batch's records go to the error table, like later ones.
- **Test:** `KafkaSourceTest.pendingBatchFollowsASwapThatRenamesItsBucketKey`.
