package com.sonmar.gateway.session;

import com.google.common.collect.Queues;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.metadata.CatalogStore;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Names the temporary schemas of one gateway's sessions, and collects the names that those have given up. Thread-safe. */
public final class TemporarySchemas {
    private final String namePrefix;
    private final AtomicLong nameCount = new AtomicLong();
    private final BlockingQueue<String> releasedNames = new LinkedBlockingQueue<>();

    public TemporarySchemas(long incarnation) {
        namePrefix = toNamePrefix(incarnation);
    }

    /** Returns the start of the names that the gateway process with {@code incarnation} gives out. */
    static String toNamePrefix(long incarnation) {
        return Schema.TEMPORARY_PREFIX + Long.toHexString(incarnation) + "_";
    }

    String getNamePrefix() {
        return namePrefix;
    }

    /** Waits up to {@code timeout} for a released name, and moves all of them to {@code names}. */
    void takeReleasedNames(Set<String> names, Duration timeout) throws InterruptedException {
        Queues.drain(releasedNames, names, 1, timeout);
        releasedNames.drainTo(names);
    }

    /** The temporary schema of one session, which exists from its first temporary relation on. */
    final class Handle {
        private @Nullable String name;
        private boolean isUsed;
        private boolean isCommitted;

        String getName() {
            if (name == null) {
                name = namePrefix + nameCount.incrementAndGet();
            }
            return name;
        }

        /** Call it before a statement that may create the schema. */
        void markUsed() {
            isUsed = true;
        }

        void markCommitted() {
            isCommitted = true;
        }

        /** Returns whether another session has dropped the schema. Call it after the cut of a statement that resolves a name. */
        boolean isLost(CatalogStore store) {
            if (!isUsed) {
                return false;
            }
            boolean exists = store.getCached().findSchema(getName()).isPresent();
            // A commit with an unknown outcome may have created it.
            isCommitted |= exists;
            return isCommitted
                    && !exists
                    && store.readLatest().findSchema(getName()).isEmpty();
        }

        /** Gives the schema up. The session's later temporary relations get another one. */
        void releaseSchema() {
            if (isUsed) {
                releasedNames.add(getName());
                name = null;
                isUsed = false;
                isCommitted = false;
            }
        }
    }
}
