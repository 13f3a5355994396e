package com.sonmar.ingest;

import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.log.LogClient;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes to the replicated log. */
public final class LogWriteService implements WriteService {
    private final ExecutorService encoders = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().name("ingest-encoder-", 0).daemon().factory());
    private final WriteContext context;
    private final MemoryBudget memory;

    public LogWriteService(LogClient log, CutResolver cuts, QueryRunner queries, Settings settings) {
        context = new WriteContext(
                log,
                cuts,
                queries,
                new AppendCoalescer(log),
                new KeyLocks(),
                new StatementCombiner(),
                encoders,
                settings.get(IngestSettings.CONFLICT_TIMEOUT));
        memory = new MemoryBudget(settings);
    }

    @Override
    public WriteTransaction beginTransaction() {
        return new BufferedTransaction(context, memory.createReservation());
    }

    @Override
    public void close() {
        encoders.close();
    }
}
