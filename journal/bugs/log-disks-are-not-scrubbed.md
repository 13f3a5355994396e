# Damage that nobody read accumulated on the log's disks

The log's developer, which is a model, had recorded it as a limit. On a real cluster without tiering, the same five rows were corrupted on each log disk in turn, 75 s apart.
The earlier release reported nothing, and could not return the rows after a restart. Now each node repairs its copy, and all rows are returned.

**Cause.** Only a read or a restart checked an entry. Followers serve no reads, and the page cache hides the device's damage.

**Fix.** `SegmentScrubber` scans each file as a restart would, with direct I/O, and compares the result with the entries that the file should have. What is still readable,
as after a corrupt header, is written to another file. The rest is copied from a replica. Until then `/health` fails, and the node counts as no complete copy.

**Cost.** Up to 8 MiB/s of reads on each log node. The effect on appends was not measured.

**Limit.** Damage stays unnoticed for one pass: `log.scrub-interval`, plus about 2 minutes for each GiB.

**Test.** `ScrubTest` and `UncachedReadTest`. The latter at first also passed with buffered reads; `bypassesThePageCache` does not. The random faults of `PartialFaultTest` also run with a pass every second.

After this change, none of 5,000 random seeds noticed the removal of `SafetyRuleTest`'s rule that a fence reports entries which are not fsynced. That rule now has the scripted `LateAcknowledgementTest`.
