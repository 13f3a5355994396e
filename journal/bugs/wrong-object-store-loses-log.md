# A tiering node with a wrong bucket or endpoint order trimmed the log

A tester, which is a model, found it. One node ran for 25 s with its endpoints swapped, or with another bucket. The rows stayed unreadable after the setting was corrected.

**Cause.** Neither the metadata nor the store named the other, so the node committed and offloaded to objects that nobody else could find.

**Fix.** The first tiering node writes a marker to each endpoint, and records their keys in the metadata. Every tiering node reads them before it takes a task, before each
expiry, offload, trim and backup, and with each heartbeat, and exits if one is missing. An upgraded or restored cluster gets its markers only in a store where its backup or a snapshot is readable.
Comparing the endpoints' URLs was rejected: proxies and new addresses change them, and an emptied store keeps them.

**Cost.** One read for each endpoint at those steps. The number of endpoints and the bucket's name are fixed when the first tiering node reaches its store.

**Test.** `StoreOwnershipTest`.
