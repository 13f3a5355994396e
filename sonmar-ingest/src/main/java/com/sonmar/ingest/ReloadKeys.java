package com.sonmar.ingest;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.WriteOptions.Truncation;
import com.sonmar.union.Cut;
import java.util.HashSet;
import java.util.Set;

/**
 * Derives the key of a retried UPDATE or DELETE that follows its session's TRUNCATE and has source tables. The retry's TRUNCATE has
 * removed all its changes, and the target cannot be read at the first attempt's cut, so it is a new write for each TRUNCATE.
 */
final class ReloadKeys {
    private final WriteContext context;
    private final CutDependencies dependencies;

    /** The derived keys that have passed {@link #checkInputs}. A previewed write is added again after its table's load is stored. */
    private final Set<String> checkedKeys = new HashSet<>();

    ReloadKeys(WriteContext context, CutDependencies dependencies) {
        this.context = context;
        this.dependencies = dependencies;
    }

    /** Returns {@code options} with the key under which {@code command}, which reads {@code cut}, is registered. */
    WriteOptions resolveKey(WriteCommand command, WriteOptions options, CutEvaluator cut) {
        TableDefinition table = command.table();
        if (!(options.idempotencyKey() instanceof String key)
                || !(options.statement() instanceof WriteOptions.Statement statement)
                || table.truncateVersion() == 0
                || !(command instanceof WriteCommand.Update || command instanceof WriteCommand.Delete)
                || TargetScan.findScan(StatementRows.getSource(command)).readsOnlyOwnRows()) {
            return options;
        }
        KeyRegistration earlier = new IdempotentRequest(context.log(), table, key).findRegistration();
        if (earlier == null
                || !earlier.attempt().followsTruncate()
                || !earlier.digests().contains(statement.digest())
                || !(earlier.attempt().layout() instanceof PartLayout layout)
                || layout.shards().isEmpty()
                || !(earlier.attempt().cut() instanceof Cut firstCut)
                || firstCut.catalogVersion() >= table.truncateVersion()) {
            return options;
        }
        String derivedKey = "reload:" + earlier.attempt().attemptId() + ":" + table.truncateVersion();
        if (!checkedKeys.contains(derivedKey)
                && new IdempotentRequest(context.log(), table, derivedKey).findRegistration() == null) {
            if (statement.truncation() != Truncation.COMMITTED) {
                return options;
            }
            checkInputs(command, key, firstCut, cut.getCut());
            checkedKeys.add(derivedKey);
        }
        return new WriteOptions(
                options.timeZone(), derivedKey, options.userName(), statement, options.catalogVersion());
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
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "table \"%s\" was truncated after the first attempt with idempotency key \"%s\", and the statement may now change other rows; check the tables, and run the transaction with new keys",
                    table.name(), key);
        }
    }
}
