package com.sonmar.gateway.session;

import com.google.common.collect.Queues;
import com.sonmar.common.schema.CatalogObject.Schema;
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

        /** Gives the schema up. The session's later temporary relations get another one. */
        void releaseSchema() {
            if (isUsed) {
                releasedNames.add(getName());
                name = null;
                isUsed = false;
            }
        }
    }
}
