package com.sonmar.ingest.transaction;

import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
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
import com.sonmar.metadata.CatalogEdit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Begins the transactions of one gateway. Thread-safe. */
public final class TransactionFactory {
    /** No log key of an {@link IdempotencyKey} starts with it. */
    private static final String REQUEST_PREFIX = "request:";

    private final WriteContext context;
    private final StatementCombiner combiner;

    public TransactionFactory(EvaluationServices services, @Nullable ArchiveEraser eraser, Settings settings) {
        context = new WriteContext(
                services,
                new GroupCommitter(services.log()),
                new KeyLocks(),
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

    /** See {@link WriteService#commitOutcome}. */
    public boolean commitOutcome(String key, byte[] outcome, boolean overridesFullDisk) {
        CommitTerms terms = new CommitTerms();
        CommitRunner runner = new CommitRunner(context, List.of(), terms, _ -> Map.of(REQUEST_PREFIX + key, outcome));
        try {
            return runner.runCommit().isEmpty();
        } catch (SonmarException e) {
            if (!overridesFullDisk || e.getState() != SqlState.DISK_FULL) {
                throw e;
            }
            terms.editSource = _ -> List.of(CatalogEdit.NONE);
            return runner.runCommit().isEmpty();
        }
    }

    /** See {@link WriteService#findOutcome}. */
    public Optional<byte[]> findOutcome(String key) {
        String logKey = REQUEST_PREFIX + key;
        return Optional.ofNullable(Futures.getResult(context.getLog().findOutcomes(List.of(logKey)))
                .get(logKey));
    }

    /** See {@link WriteService#findCommittedVersion}. */
    public OptionalLong findCommittedVersion(TableDefinition table, String clientKey) {
        IdempotencyKey key = new IdempotencyKey(0, clientKey, table, null);
        Map<String, byte[]> outcomesByKey = Futures.getResult(context.getLog().findOutcomes(key.listLogKeys()));
        for (String logKey : key.listLogKeys()) {
            if (outcomesByKey.get(logKey) instanceof byte[] outcome) {
                return OptionalLong.of(RecordedOutcome.decode(outcome).contentVersion());
            }
        }
        return LegacyWrite.findWrite(context.getLog(), key) instanceof LegacyWrite legacy
                ? legacy.findCatalogVersion()
                : OptionalLong.empty();
    }
}
