# A 15-minute tail and failures at full size

## Questions

Release 0.4.0 failed every panel after a tail of 15 minutes at 3M changes a second. One machine cannot hold that tail, has no network limit, and has no serving group of six.

1. Do [the spill files](spill-files.md) and [the admission of loads](segment-admission.md) remove that collapse?
2. Is tiering's catch-up on two hosts of 4 cores limited by their CPU time, by their network, or by waits?
3. After the work on speed: where does the time go, and does the cluster return by itself from the loss of workers, a slow object store, the loss of a tiering node, a rolling restart and a loss of power?

The first run answers 1 and 2, so that the work on tiering can use its profile. The second answers 3.
