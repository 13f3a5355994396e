package com.sonmar.ingest.append;

import com.sonmar.log.LogClient;
import com.sonmar.log.StagedPart;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/** Keeps the log from trimming the staged parts of a commit that outlasts the staging timeout, which would then never finish. Thread-safe. */
public final class PartRetainer implements AutoCloseable {
    private static final Executor RENEWAL_TIMER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final LogClient log;
    private final Map<Integer, StagedPart> firstPartsByShard = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    private PartRetainer(LogClient log) {
        this.log = log;
    }

    public static PartRetainer start(LogClient log) {
        PartRetainer retainer = new PartRetainer(log);
        RENEWAL_TIMER.execute(retainer::renewParts);
        return retainer;
    }

    public void addPart(StagedPart part) {
        firstPartsByShard.merge(part.shard(), part, BinaryOperator.minBy(Comparator.comparingLong(StagedPart::index)));
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** If renewals fail for the whole timeout, the commit shard refuses the parts. */
    private void renewParts() {
        if (!isClosed) {
            firstPartsByShard.values().forEach(log::retainPart);
            RENEWAL_TIMER.execute(this::renewParts);
        }
    }
}
