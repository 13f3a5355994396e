# A log node without outbound connections keeps its shards

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** It still answers its peers, so none of them seals its epochs, while it cannot replicate.
- **Test:** `outbound-cut-keeps-log-leader.sh` in `OpenBugTest`, expected to fail.
