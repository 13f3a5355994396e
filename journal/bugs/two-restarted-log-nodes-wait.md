# Two restarted log nodes wait for the third

A tester, which is a model, saw that after a kill of all three log nodes, two that return serve nothing. **It is the only safe behavior**, and the manual now states it.

A and B return, and C does not. Two histories leave the same disks and metadata:

1. The last acknowledged entry is the last one on A and B.
2. A and C acknowledged a further entry that B had not received, and A has returned with an older copy of its disk, which the fault model allows.

Serving is right in the first and loses an acknowledged entry in the second. To tell them apart, something besides the three disks would have to record each append. A node that has not restarted
remembers its end, which is why two of those suffice.

If C is lost for good, starting it with an empty disk declares that C is the damaged one, and the seal proceeds.

**Test.** `LogScenarioTest.waitsForTheOnlyIntactCopyInsteadOfSealingShort` loses the entry without the rule, as does the first rule of `SafetyRuleTest`.
