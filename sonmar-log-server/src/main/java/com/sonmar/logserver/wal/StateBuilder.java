package com.sonmar.logserver.wal;

/**
 * Collects what a node keeps in memory of one log's entries in one segment, for the segment's summary. The encoding
 * methods may run on another thread, after the last entry was added.
 */
public interface StateBuilder {
    void addEntry(long position, byte[] entry);

    /** Returns the state that every start needs. */
    byte[] encodeState();

    /** Returns the idempotency keys, which a start needs only until they are in key blocks. */
    byte[] encodeKeys();
}
