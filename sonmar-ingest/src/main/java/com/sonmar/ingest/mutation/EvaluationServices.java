package com.sonmar.ingest.mutation;

import com.sonmar.archive.Archive;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.log.LogClient;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What the evaluation of a write needs of its gateway. */
public record EvaluationServices(
        LogClient log,
        CutResolver cuts,
        QueryRunner queries,
        Executor encoders,
        @Nullable Archive archive) {
    public PartBuilder createPartBuilder(TableDefinition table, WriteMemoryPool.Reservation memory) {
        return createPartBuilder(table, ThreadLocalRandom.current().nextLong(), memory);
    }

    public PartBuilder createPartBuilder(TableDefinition table, long routingSeed, WriteMemoryPool.Reservation memory) {
        return new PartBuilder(table, log.getShardCount(), routingSeed, encoders, memory);
    }
}
