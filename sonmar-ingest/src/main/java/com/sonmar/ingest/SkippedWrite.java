package com.sonmar.ingest;

import java.util.List;

/** Replaces a statement that an earlier attempt of its transaction has applied. */
record SkippedWrite(long rowCount) implements BufferedWrite {
    @Override
    public List<Part> getParts() {
        return List.of();
    }

    @Override
    public boolean isUnconditional() {
        return true;
    }

    @Override
    public List<Long> append(CountChange countChange) {
        return List.of(rowCount);
    }
}
