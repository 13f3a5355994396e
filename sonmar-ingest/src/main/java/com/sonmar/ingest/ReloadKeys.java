package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.WriteOptions.Truncation;
import com.sonmar.union.Cut;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the key of a retried UPDATE or DELETE that follows its session's TRUNCATE. The retry's TRUNCATE has
 * removed all its changes, and the target cannot be read at the first attempt's cut, so it is a new write for each TRUNCATE.
 */
final class ReloadKeys {
    private final WriteContext context;
    private final CutDependencies dependencies;

    /** The tables that the writes of the transaction have read as a source so far. */
    private final Set<Long> sourceTableIds;

    /** The derived keys that have passed {@link #checkInputs}. A previewed write is added again after its table's load is stored. */
    private final Set<String> checkedKeys = new HashSet<>();

    ReloadKeys(WriteContext context, CutDependencies dependencies, Set<Long> sourceTableIds) {
        this.context = context;
        this.dependencies = dependencies;
        this.sourceTableIds = sourceTableIds;
    }

    /** Returns {@code options} with the key under which {@code command}, which reads {@code cut}, is registered. */
    WriteOptions resolveKey(WriteCommand command, WriteOptions options, CutEvaluator cut) {
        TableDefinition table = command.table();
        if (!(options.idempotencyKey() instanceof String key)
                || !(options.statement() instanceof WriteOptions.Statement statement)
                || table.truncateVersion() == 0
                || command.loadsRows()) {
            return options;
        }
        boolean readsOnlyOwnRows =
                TargetScan.findScan(StatementRows.getSource(command)).readsOnlyOwnRows();
        if (readsOnlyOwnRows
                && (statement.truncation() == Truncation.PENDING
                        || CutInputs.analyzeCommand(command).comparesTime())) {
            // RepeatableStatement completes it at a fresh cut.
            return options;
        }
        KeyRegistration earlier = findTruncatedAttempt(table, key);
        if (earlier == null
                || !earlier.digests().contains(statement.digest())
                || !(earlier.attempt().layout() instanceof PartLayout layout)
                || layout.shards().isEmpty()
                || !(earlier.attempt().cut() instanceof Cut firstCut)) {
            return options;
        }
        String derivedKey = "reload:" + earlier.attempt().attemptId() + ":" + table.truncateVersion();
        if (!checkedKeys.contains(derivedKey)
                && new IdempotentRequest(context.log(), table, derivedKey).findRegistration() == null) {
            if (!readsOnlyOwnRows) {
                if (statement.truncation() != Truncation.COMMITTED) {
                    return options;
                }
                checkInputs(command, key, firstCut, cut.getCut());
            } else if (isTableCopied(table, options, key)) {
                throw createChangedRowsError(table, key);
            }
            checkedKeys.add(derivedKey);
        }
        return new WriteOptions(
                options.timeZone(), derivedKey, options.userName(), statement, options.catalogVersion());
    }

    /**
     * Returns whether a write of the transaction may have copied other rows of {@code table} than the current ones. None has if the
     * session has truncated it since the first attempt of {@code key}, and all earlier copies read the reloaded rows.
     */
    boolean isTableCopied(TableDefinition table, WriteOptions options, String key) {
        return sourceTableIds.contains(table.id())
                && (!(options.statement() instanceof WriteOptions.Statement statement)
                        || statement.truncation() != Truncation.COMMITTED
                        || dependencies.hasSkippableReader(table)
                        || findTruncatedAttempt(table, key) == null);
    }

    /** Returns the registration of {@code key} if its attempt has read a cut between two TRUNCATE statements of {@code table}. */
    private @Nullable KeyRegistration findTruncatedAttempt(TableDefinition table, String key) {
        KeyRegistration earlier = new IdempotentRequest(context.log(), table, key).findRegistration();
        return earlier != null
                        && earlier.attempt().followsTruncate()
                        && earlier.attempt().cut() instanceof Cut firstCut
                        && firstCut.catalogVersion() < table.truncateVersion()
                ? earlier
                : null;
    }

    /** Throws 0A000 if the statement could select other rows than in its first attempt, or change rows that a retried copy has not read. */
    private void checkInputs(WriteCommand command, String key, Cut firstCut, Cut currentCut) {
        TableDefinition table = command.table();
        CutInputs inputs = CutInputs.analyzeCommand(command);
        CutComparison comparison = new CutComparison(context);
        if (inputs.comparesTime()
                || dependencies.hasKeyedReader(table)
                || !inputs.scans().stream()
                        .filter(scan -> scan.table().id() != table.id())
                        .allMatch(scan ->
                                CutComparison.isProven(() -> comparison.hasSameRows(scan, firstCut, currentCut)))) {
            throw createChangedRowsError(table, key);
        }
    }

    static SonmarException createChangedRowsError(TableDefinition table, String key) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "table \"%s\" was truncated after the first attempt with idempotency key \"%s\", and the statement may now change other rows; check the tables, and run the transaction with new keys",
                table.name(), key);
    }
}
