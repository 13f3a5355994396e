package com.sonmar.union;

import static com.google.common.base.Preconditions.checkArgument;

/** The positions of one shard from {@code start} to {@code end}, exclusive. */
public record LogRange(int shard, long start, long end) {
    public LogRange {
        checkArgument(start <= end, "log range of shard %s starts at %s, after its end %s", shard, start, end);
    }

    public boolean isEmpty() {
        return start == end;
    }
}
