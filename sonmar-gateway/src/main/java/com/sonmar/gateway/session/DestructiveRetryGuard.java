package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.schema.TableRead;
import com.sonmar.ingest.IdempotentWrite;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses the commit of TRUNCATE, DROP TABLE or DROP COLUMN in a transaction or message that retries a copy. The copy keeps its first
 * attempt's rows, so the DDL could destroy the only instance of others. {@link MessageRetryCheck} applies the rule ahead of execution.
 */
final class DestructiveRetryGuard {
    private final SessionServices services;
    private final PendingSchemaChanges schemaChanges;
    private final TableReads reads;
    private final List<PendingWrite> pendingWrites = new ArrayList<>();

    /** By target ID, a retry that the message has committed. */
    private final Map<Long, Retry> committedRetries = new HashMap<>();

    /** By target ID, a retried load that the message has committed, and whose rows were deleted after its first attempt. */
    private final Map<Long, Retry> deletedLoads = new HashMap<>();

    /** The tables that the message's writes have read. Unlike {@code reads}, it outlasts COMMIT. */
    private final Set<String> sourceNames = new HashSet<>();

    private record PendingWrite(
            int statementIndex,
            IdempotentWrite write,
            TableDefinition target,
            List<TableDefinition> sources,
            boolean readsTargetRows) {
        boolean readsRows() {
            return readsTargetRows || !sources.isEmpty();
        }

        Retry toRetry() {
            return new Retry(target, write.getClientKey(), !sources.isEmpty());
        }
    }

    /** @param isCopy false if the write has no source table */
    private record Retry(TableDefinition target, String key, boolean isCopy) {}

    DestructiveRetryGuard(SessionServices services, PendingSchemaChanges schemaChanges, TableReads reads) {
        this.services = services;
        this.schemaChanges = schemaChanges;
        this.reads = reads;
    }

    static SonmarException createError(SessionServices services, TableDefinition target, String key) {
        TableDefinition committed = services.catalogStore()
                .getCached()
                .findTable(target.id())
                .map(TableEntry::definition)
                .orElse(target);
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "cannot retry TRUNCATE, DROP TABLE or DROP COLUMN with a write that keeps an earlier attempt's rows; the write with idempotency key \"%s\" to table \"%s\" is %s; the DDL could remove rows that it has not copied, so check the tables, and copy those rows with a new key first",
                key,
                committed.name(),
                services.writeService().isWriteComplete(committed, key)
                        ? "complete"
                        : "incomplete, so retry it on its own");
    }

    /** Call it after {@code command} is added to {@code writes}. */
    void recordWrite(WriteTransaction writes, WriteCommand command, int statementIndex) {
        List<TableDefinition> sources = command.listSourceTables();
        sources.forEach(source -> sourceNames.add(source.name()));
        if (writes.findLastIdempotentWrite() instanceof IdempotentWrite write) {
            pendingWrites.add(
                    new PendingWrite(statementIndex, write, command.table(), sources, command.readsTargetRows()));
        }
    }

    /** Call it after the pending writes are committed, when it is final which of them are retries. */
    void recordCommit(boolean hasMoreStatements) {
        for (PendingWrite pending : pendingWrites) {
            if (hasMoreStatements && !pending.readsRows() && pending.write().lacksStoredRows()) {
                deletedLoads.put(pending.target().id(), pending.toRetry());
            }
            if (pending.write().isRetry()) {
                committedRetries.merge(
                        pending.target().id(), pending.toRetry(), (first, second) -> first.isCopy() ? first : second);
            }
            if (pending.write().findRegisteredCut() instanceof Cut firstCut) {
                reads.recordRetriedSources(pending.sources(), firstCut);
            }
        }
    }

    void rollBackTo(int statementCount) {
        pendingWrites.removeIf(pending -> pending.statementIndex() >= statementCount);
    }

    void endMessage(boolean isInBlock) {
        committedRetries.clear();
        deletedLoads.clear();
        if (!isInBlock) {
            sourceNames.clear();
        }
    }

    /** Throws 0A000 if {@code command}, the last of {@code writes}, runs again and reads a retry's target without that retry's rows. */
    void checkSources(WriteTransaction writes, WriteCommand command) {
        for (TableDefinition source : command.listSourceTables()) {
            if (source.id() != command.table().id() && writes.findLastIdempotentWrite() == null) {
                Retry deleted = pendingWrites.stream()
                        .filter(pending -> pending.target().id() == source.id()
                                && !pending.readsTargetRows()
                                && pending.write().lacksStoredRows())
                        .map(PendingWrite::toRetry)
                        .findFirst()
                        .orElse(deletedLoads.get(source.id()));
                if (deleted != null) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "an earlier attempt has stored the write with idempotency key \"%s\", and table \"%s\" may no longer have its rows, so the write to table \"%s\" would not read them; check the tables, and run the transaction with new keys",
                            deleted.key(), source.name(), command.table().name());
                }
            }
        }
    }

    /** Throws 0A000 if the pending DDL must not run. {@code isBlock} is false for a statement that commits on its own. */
    void checkCommit(boolean isBlock) {
        if (pendingWrites.stream().anyMatch(pending -> pending.write().restoresTruncatedRows())) {
            // A refusal would leave that table empty. CopiedTableGuard still protects the sources.
            return;
        }
        // A rebuild from the load would be refused only after this commit has emptied its table.
        if (!isBlock
                && !deletedLoads.isEmpty()
                && !schemaChanges.listEmptiedTableIds().isEmpty()) {
            Retry load = deletedLoads.values().iterator().next();
            throw createError(services, load.target(), load.key());
        }
        boolean destroysTable = schemaChanges.dropsAnyTable()
                || !schemaChanges.listEmptiedTableIds().stream().allMatch(tableId -> mayBeReload(tableId, isBlock));
        for (Retry retry : committedRetries.values()) {
            if (isRefused(retry, destroysTable)) {
                throw createError(services, retry.target(), retry.key());
            }
        }
        for (PendingWrite pending : pendingWrites) {
            if (isRefused(pending.toRetry(), destroysTable)) {
                // A write of constants may look up its key only at the commit.
                if (pending.write().isRetry()
                        || (!pending.readsRows()
                                && services.writeService()
                                        .isWriteComplete(
                                                pending.target(),
                                                pending.write().getClientKey()))) {
                    throw createError(
                            services, pending.target(), pending.write().getClientKey());
                }
                if (pending.readsRows()) {
                    pending.write().requireFirstAttempt();
                }
            }
        }
    }

    private boolean isRefused(Retry retry, boolean destroysTable) {
        return (retry.isCopy() && destroysTable)
                || schemaChanges.dropsAnyColumn(
                        tableId -> retry.isCopy() || tableId == retry.target().id());
    }

    /** Outside a block, the write that reloads a truncated table is not known yet. */
    private boolean mayBeReload(long tableId, boolean isBlock) {
        if (reads.findReads(id -> id == tableId).values().stream().anyMatch(TableRead::isRetried)
                || pendingWrites.stream()
                        .flatMap(pending -> pending.sources().stream())
                        .anyMatch(source -> source.id() == tableId)) {
            return false;
        }
        return isBlock
                ? pendingWrites.stream().anyMatch(pending -> pending.target().id() == tableId)
                : services.catalogStore()
                        .getCached()
                        .findTable(tableId)
                        .filter(table -> sourceNames.contains(table.definition().name()))
                        .isEmpty();
    }
}
