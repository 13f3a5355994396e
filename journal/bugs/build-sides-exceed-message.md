# A join of three large dimensions exceeds the message size

**Found by** a review of the design by a model.

**How it showed.** A table joined with three others of 25 MB of random text failed with "a CacheMessage message of 76915331 bytes exceeds the limit of 67108864 bytes".

**Cause.** The limit of 32 MiB applied to each build side, and one fragment carries them all.

**Fix.** The sides of one fragment share 48 MiB. The next join is exchanged, or runs on the gateway. The same query now returns its answer.

**Cost.** Sides that together exceed 48 MiB in memory, but were encoded in less than 64 MiB, are no longer all broadcast.

**Test.** `BuildQuotaTest`.
