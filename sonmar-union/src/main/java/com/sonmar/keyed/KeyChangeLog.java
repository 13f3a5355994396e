package com.sonmar.keyed;

import java.util.function.Consumer;

/** The changes of one keyed table in a position range of one shard. */
public interface KeyChangeLog {
    long getStartPosition();

    long getEndPosition();

    /** Passes on at least the changes from {@code startPosition} to {@code endPosition}, which are within this range. */
    void forEachKeyChange(long startPosition, long endPosition, Consumer<KeyChanges> consumer);
}
