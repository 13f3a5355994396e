# A metadata node with an empty disk took a voter's turn

- **Found by:** an independent tester, which is a model.
- **How it showed:** A second node restarted while the empty one joined. No quorum formed, although all three ran and two disks were intact.
- **Cause:** A peer reported `NON_VOTING` only in epoch 0, but ZooKeeper gives an empty database epoch -1. The restart guard counted two voters, and kept the third server waiting.
  Its test had built that status by hand.
- **Fix:** One function derives a server's epoch, which is 0 until it has a leader's history.
- **Cost:** None.
- **Test:** `EnsembleRecoveryTest.emptyServerDoesNotTakeTheTurnOfAVoter`.
