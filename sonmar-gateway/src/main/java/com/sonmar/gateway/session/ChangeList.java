package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The writes and DDL statements of one transaction, with their command tags. */
final class ChangeList {
    private final List<Change> changes = new ArrayList<>();

    /** The index of the first write with a key, if there is one. */
    private int firstKeyIndex = Integer.MAX_VALUE;

    /** The number of first changes whose tags the client has received. */
    private int reportedCount;

    /** Has the result of {@link #findFirstKeyVersion}, so that a transaction of many writes needs one lookup. */
    private final Map<UsedKey, OptionalLong> versionsByKey = new HashMap<>();

    /** An idempotency key, and the table of the write that took it. */
    record UsedKey(String key, TableDefinition table) {}

    private sealed interface Change {}

    private record SchemaStatement(@Nullable String tag, List<Long> changedTableIds) implements Change {}

    /** @param deleteDigest not null if it is a DELETE */
    private record Write(
            LongFunction<String> tagFormatter,
            @Nullable UsedKey key,
            long tableId,
            boolean changesRows,
            boolean returnsRows,
            List<Long> sourceTableIds,
            @Nullable HashCode deleteDigest)
            implements Change {}

    /** @param tagFormatter maps the row count to the command tag */
    void addWrite(LongFunction<String> tagFormatter, WriteCommand command, WriteOptions options) {
        if (options.idempotencyKey() != null) {
            firstKeyIndex = Math.min(firstKeyIndex, changes.size());
        }
        changes.add(new Write(
                tagFormatter,
                options.idempotencyKey() instanceof String key ? new UsedKey(key, command.table()) : null,
                command.table().id(),
                command.changesRows(),
                options.returnedRows() != null,
                command.listSourceTables().stream().map(TableDefinition::id).toList(),
                command instanceof WriteCommand.Delete
                                || (command instanceof WriteCommand.Merge merge
                                        && !merge.loadsRows()
                                        && merge.actions().contains(MergeAction.DELETE))
                        ? requireNonNull(options.statementDigest()).get()
                        : null));
    }

    /** @param tag null if a write of the same statement follows */
    void addSchemaStatement(@Nullable String tag, List<Long> changedTableIds) {
        changes.add(new SchemaStatement(tag, changedTableIds));
    }

    int getCount() {
        return changes.size();
    }

    boolean hasWrites() {
        return changes.stream().anyMatch(Write.class::isInstance);
    }

    boolean hasReturningClause() {
        return listWrites(changes.size()).stream().anyMatch(Write::returnsRows);
    }

    /** Discards all but the first {@code count} changes. */
    void rollBackTo(int count) {
        changes.subList(count, changes.size()).clear();
        reportedCount = Math.min(reportedCount, count);
        if (count <= firstKeyIndex) {
            firstKeyIndex = Integer.MAX_VALUE;
            versionsByKey.clear();
        }
    }

    /** Records that the client receives the provisional tags so far. */
    void markReported() {
        reportedCount = changes.size();
    }

    int countReportedWrites() {
        return listWrites(reportedCount).size();
    }

    /** @param rowCounts one for each write */
    List<String> formatUnreportedTags(List<Long> rowCounts) {
        Iterator<Long> remainingCounts = rowCounts.iterator();
        List<String> tags = new ArrayList<>();
        for (int index = 0; index < changes.size(); index++) {
            String tag = switch (changes.get(index)) {
                case SchemaStatement statement -> statement.tag();
                case Write write -> {
                    long rowCount = remainingCounts.next();
                    // A result set ends with its own tag.
                    yield write.returnsRows() ? null : write.tagFormatter().apply(rowCount);
                }
            };
            if (tag != null && index >= reportedCount) {
                tags.add(tag);
            }
        }
        return tags;
    }

    Optional<UsedKey> findFirstKey() {
        return firstKeyIndex < changes.size()
                ? Optional.ofNullable(((Write) changes.get(firstKeyIndex)).key())
                : Optional.empty();
    }

    /** Returns the catalog version at which the first key had committed, when it was first looked up. */
    OptionalLong findFirstKeyVersion(WriteService writeService) {
        return findFirstKey()
                .map(first -> versionsByKey.computeIfAbsent(
                        first, _ -> writeService.findCommittedVersion(first.table(), first.key())))
                .orElse(OptionalLong.empty());
    }

    /** @param mayHaveRows whether the write with an index may have changed a row */
    void recordDeletes(RetryHistory history, IntPredicate mayHaveRows) {
        List<Write> writes = listWrites(changes.size());
        for (int index = 0; index < writes.size(); index++) {
            if (writes.get(index).deleteDigest() instanceof HashCode digest) {
                history.recordDelete(writes.get(index).tableId(), digest, mayHaveRows.test(index));
            }
        }
    }

    RetryHistory.Tables listTables() {
        RetryHistory.Tables tables = new RetryHistory.Tables(new HashSet<>(), new HashSet<>(), new HashSet<>());
        for (Change change : changes) {
            switch (change) {
                case SchemaStatement statement -> tables.changedIds().addAll(statement.changedTableIds());
                case Write write -> {
                    tables.sourceIds().addAll(write.sourceTableIds());
                    tables.targetIds().add(write.tableId());
                    if (write.changesRows()) {
                        tables.changedIds().add(write.tableId());
                    }
                }
            }
        }
        return tables;
    }

    /** Returns the writes among the first {@code changeCount} changes. */
    private List<Write> listWrites(int changeCount) {
        return changes.subList(0, changeCount).stream()
                .filter(Write.class::isInstance)
                .map(Write.class::cast)
                .toList();
    }
}
