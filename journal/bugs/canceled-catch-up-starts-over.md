# A canceled catch-up starts over

**Found by** the fifth [full-size run](../recovery-at-full-size.md), and traced in the seventh.

**How it showed.** After a loss of power, panels failed for 266 s, although the views were restored after 20 s and their rows had loaded after about 50.
Until then a worker with two shards spent 4.2 cores on deltas, against 1.0 before the fault: about 700 core-seconds for a backlog of 60.

**Cause.** A restored view is a minute behind, so its first step is long. Up to 15 later refreshes computed their deltas behind it. Workers run the cheapest work first, so the step waited on the busiest worker until its client's timeout.
That discarded the parts of the other five workers, and every delta behind it. The next refresh began the whole catch-up again, a few seconds before its own timeout.
While one worker still lacked rows, the others also computed each delta to its end, up to three times for a refresh.

**Fix.** A view that is over 10 s behind takes one step at a time, in the order of the windows, and a step that has begun outlives its caller by up to a minute. A refresh that is canceled while it waits costs nothing.
A part that lacks its rows cancels the other parts of its delta after 100 ms.

Our first guess was that it would be enough to finish the canceled steps. It was not: 16 of them then ran for each view, in the order of their arrival, and a worker had 7,000 requests at once instead of 3,000.

An independent tester, which is a model, found that the first version deadlocked: a catch-up held its turn while it waited for an earlier refresh that had awaited the view's first state, and that one waited for the turn.
A refresh now leaves that order before it waits for its turn.

**Cost.** Such a refresh starts a virtual thread. A canceled query of a repeated panel can use the workers for another minute.

**Tests.** `SharedViewTest.viewThatIsBehindReadsEachRowOnceAlthoughRefreshesAreCanceled`, `refreshesThatAwaitTheFirstStateCanCatchUp` and `DeltaFanOutTest.cancelsAPendingPartAfterAnotherHasLackedItsRows`.
