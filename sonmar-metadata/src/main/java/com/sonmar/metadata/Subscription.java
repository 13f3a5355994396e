package com.sonmar.metadata;

/** A registered listener. Closing it ends the calls. */
public interface Subscription extends AutoCloseable {
    @Override
    void close();
}
