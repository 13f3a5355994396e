package com.sonmar.ingest.transaction;

import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.ingest.IngestSettings;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.append.GroupCommitter;
import com.sonmar.ingest.append.WriteAdmission;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.mutation.EvaluationServices;
import com.sonmar.ingest.mutation.StatementCombiner;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Begins the transactions of one gateway. Thread-safe. */
public final class TransactionFactory {
    private final WriteContext context;
    private final StatementCombiner combiner;

    public TransactionFactory(EvaluationServices services, @Nullable ArchiveEraser eraser, Settings settings) {
        context = new WriteContext(
                services,
                new GroupCommitter(services.log()),
                new KeyLocks(),
                WriteMemoryPool.createForReplays(settings),
                settings.get(IngestSettings.CONFLICT_TIMEOUT),
                eraser);
        combiner = new StatementCombiner(
                context.replayMemory(),
                group -> new CommitRunner(context, List.of(group), new CommitTerms(), _ -> Map.of()).runCommit());
    }

    public WriteTransaction beginTransaction(WriteAdmission.Permit permit, WriteMemoryPool.Reservation memory) {
        return new BufferedTransaction(context, combiner, permit, memory);
    }

    /** See {@link WriteService#findCommittedVersion}. */
    public OptionalLong findCommittedVersion(TableDefinition table, String clientKey) {
        IdempotencyKey key = new IdempotencyKey(0, clientKey, table, null);
        if (Futures.getResult(context.getLog().findOutcomes(List.of(key.getScopedKey())))
                        .get(key.getScopedKey())
                instanceof byte[] outcome) {
            return OptionalLong.of(RecordedOutcome.decode(outcome).contentVersion());
        }
        return LegacyWrite.findWrite(context.getLog(), key) instanceof LegacyWrite legacy
                ? legacy.findCatalogVersion()
                : OptionalLong.empty();
    }
}
