# A Debezium source reread its whole snapshot for every batch

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** 57,000 of 200,000 rows had loaded after 46 s, at a falling rate.
- **Cause:** The search for later changes of a batch's keys went back over all events with an equal position, and a snapshot has only one.
- **Fix:** It goes back only over later positions. Offsets or timestamps order equal ones, and it already covers those.
- **Cost:** None.
- **Test:** `PartitionHistoryTest`.
