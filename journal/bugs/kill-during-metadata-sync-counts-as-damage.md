# A metadata node that was killed while it caught up counted as damaged

An independent tester, which is a model, found it: with one more disk lost, no quorum formed.
It has the cause, fix and test of [the power loss after an election](power-loss-after-election-stops-metadata.md).
