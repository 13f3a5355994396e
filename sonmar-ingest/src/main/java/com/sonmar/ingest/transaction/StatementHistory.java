package com.sonmar.ingest.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a transaction and its idempotency keys, each of which names the whole transaction. A key is looked up only if a
 * result depends on it; otherwise the commit finds it.
 */
final class StatementHistory {
    private final LogClient log;
    private final List<Write> writes = new ArrayList<>();
    private final NavigableMap<Integer, HashCode> schemaStatements = new TreeMap<>();
    private final List<IdempotencyKey> keys = new ArrayList<>();
    /** By the step index of a key that has committed, its outcome. */
    private final NavigableMap<Integer, RecordedOutcome> knownOutcomes = new TreeMap<>();
    /** See {@link #recordUncertainKeys}. */
    private final NavigableMap<Integer, Long> uncertainRowCounts = new TreeMap<>();
    /** The number of first {@code keys} that were looked up. */
    private int checkedKeyCount;

    private boolean hasSchemaChange;

    /** @param isLegacyDuplicate whether a release without a commit shard has stored it */
    record Write(int stepIndex, long rowCount, WriteDigest digest, boolean isLegacyDuplicate) {}

    StatementHistory(LogClient log) {
        this.log = log;
    }

    List<Write> getWrites() {
        return writes;
    }

    boolean hasKeys() {
        return !keys.isEmpty();
    }

    void addWrite(Write write) {
        writes.add(write);
    }

    void addSchemaStatement(int stepIndex, HashCode digest) {
        schemaStatements.put(stepIndex, digest);
    }

    void markSchemaChange() {
        hasSchemaChange = true;
    }

    void addKey(IdempotencyKey key) {
        keys.add(key);
    }

    /** Records that a write's {@code rowCount} rows count as those of its first attempt only if that had as many. */
    void recordUncertainKeys(int stepIndex, long rowCount) {
        uncertainRowCounts.put(stepIndex, rowCount);
    }

    void rollBackTo(int savepoint) {
        while (!writes.isEmpty() && writes.getLast().stepIndex() >= savepoint) {
            writes.removeLast();
        }
        while (!keys.isEmpty() && keys.getLast().stepIndex() >= savepoint) {
            keys.removeLast();
        }
        schemaStatements.tailMap(savepoint).clear();
        checkedKeyCount = Math.min(checkedKeyCount, keys.size());
        knownOutcomes.tailMap(savepoint).clear();
        uncertainRowCounts.tailMap(savepoint).clear();
    }

    /** Returns whether one of the keys has committed. {@code concurrentWork} runs during the lookup, if one is necessary. */
    boolean lookUpKeys(Runnable concurrentWork) {
        if (checkedKeyCount < keys.size()) {
            // Only the first key has all row counts, and it may have committed since its own lookup.
            List<IdempotencyKey> uncheckedKeys =
                    new ArrayList<>(keys.subList(Math.max(1, checkedKeyCount), keys.size()));
            uncheckedKeys.add(keys.getFirst());
            CompletableFuture<Map<String, byte[]>> lookup = log.findOutcomes(uncheckedKeys.stream()
                    .flatMap(key -> key.listLogKeys().stream())
                    .toList());
            concurrentWork.run();
            recordOutcomes(uncheckedKeys, Futures.getResult(lookup));
            checkedKeyCount = keys.size();
        }
        return isKnownRetry();
    }

    boolean lookUpKeys() {
        return lookUpKeys(() -> {});
    }

    /** Like {@link #lookUpKeys()}, and also finds an attempt that has committed since the last lookup. */
    boolean lookUpAllKeys() {
        checkedKeyCount = 0;
        return lookUpKeys();
    }

    /** {@code outcomesByKey} may also have other transactions' keys. */
    void recordKnownOutcomes(Map<String, byte[]> outcomesByKey) {
        recordOutcomes(keys, outcomesByKey);
    }

    /** Returns whether {@code key} is known to have committed after another execution of the DELETE that precedes it now. */
    boolean hasRepeatedDelete(IdempotencyKey key) {
        return knownOutcomes.get(key.stepIndex()) instanceof RecordedOutcome outcome
                && listDeletes(List.of(key)).stream()
                        .anyMatch(delete -> outcome.deletes().stream()
                                .anyMatch(first -> first.digest() == delete.digest()
                                        && first.executionId() != delete.executionId()));
    }

    boolean isKnownRetry() {
        return !knownOutcomes.isEmpty();
    }

    /** Returns the first attempt's row count of the next write, which is at {@code stepIndex}, if that is known and had {@code digest}. */
    OptionalLong findRecordedRowCount(int stepIndex, WriteDigest digest) {
        if (knownOutcomes.get(stepIndex) instanceof RecordedOutcome own
                && own.keyedDigest().request() == digest.request()) {
            return OptionalLong.of(own.keyedRowCount());
        }
        if (!isKnownRetry()) {
            return OptionalLong.empty();
        }
        RecordedOutcome first = knownOutcomes.firstEntry().getValue();
        boolean hasKey = keys.getLast().stepIndex() == stepIndex;
        return first.findRowCount(
                writes.size(), first.hasFormatVersion1() && !hasKey ? digest.toFormatVersion1() : digest);
    }

    /** Throws if two writes have one key. Either could be a retry of the other. */
    void checkDistinctKeys() {
        Set<String> scopedKeys = new HashSet<>();
        for (IdempotencyKey key : keys) {
            if (!scopedKeys.add(key.getScopedKey())) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "idempotency key \"%s\" is used for two writes to table \"%s\" in one transaction",
                        key.clientKey(), key.table().name());
            }
        }
    }

    /** Returns the outcome to record under each log key. */
    Map<String, byte[]> encodeOutcomes(long contentVersion, List<Long> tableIds, List<Long> rowCounts) {
        WriteDigest digest = computeDigest(false);
        List<Integer> requestDigests = writes.stream()
                .limit(RecordedOutcome.MAX_WRITE_DIGEST_COUNT)
                .map(write -> (int) write.digest().request())
                .toList();
        Map<String, byte[]> outcomesByKey = new LinkedHashMap<>();
        int index = 0;
        for (IdempotencyKey key : keys) {
            while (writes.get(index).stepIndex() < key.stepIndex()) {
                index++;
            }
            boolean isFirst = outcomesByKey.isEmpty();
            byte[] outcome = new RecordedOutcome(
                            digest,
                            writes.get(index).digest(),
                            rowCounts.get(index),
                            contentVersion,
                            tableIds.stream()
                                    .filter(tableId ->
                                            isFirst || tableId == key.table().id())
                                    .toList(),
                            isFirst ? requestDigests : List.of(),
                            isFirst ? rowCounts : List.of(),
                            listDeletes(isFirst ? keys : List.of(key)))
                    .encode();
            key.listLogKeys().forEach(logKey -> outcomesByKey.putIfAbsent(logKey, outcome));
        }
        return outcomesByKey;
    }

    /**
     * Returns the first attempt's outcome, or throws if it had other statements, or if its rows are known to be gone. A retry may omit
     * statements if each of its own is a write with a committed key, since nothing that it asks for is then missing.
     *
     * @param reportedWriteCount the number of first writes whose row counts the client has received
     * @param areKeysStored tells whether a table has a row for each key that this attempt would write to it
     */
    CommitOutcome getRecordedOutcome(
            Catalog freshCatalog, int reportedWriteCount, Predicate<TableDefinition> areKeysStored) {
        List<IdempotencyKey> knownKeys = keys.stream()
                .filter(key -> knownOutcomes.containsKey(key.stepIndex()))
                .toList();
        RecordedOutcome first = knownOutcomes.firstEntry().getValue();
        List<Long> rowCounts;
        if (first.digest().matches(computeDigest(first.hasFormatVersion1()))
                && first.rowCounts().size() == writes.size()) {
            rowCounts = first.rowCounts();
        } else if (!hasSchemaChange && writes.stream().allMatch(this::isKeyedDuplicate)) {
            rowCounts = knownOutcomes.values().stream()
                    .map(RecordedOutcome::keyedRowCount)
                    .toList();
        } else {
            throw knownKeys.getFirst().createReuseError();
        }

        for (IdempotencyKey key : knownKeys) {
            if (!key.isUnique()) {
                RecordedOutcome outcome = requireNonNull(knownOutcomes.get(key.stepIndex()));
                checkNotTruncated(key, outcome, freshCatalog);
                if (hasRepeatedDelete(key)
                        && (uncertainRowCounts.getOrDefault(key.stepIndex(), outcome.keyedRowCount())
                                        != outcome.keyedRowCount()
                                || !areKeysStored.test(key.table()))) {
                    throw key.createRemovedRowsError("this session has repeated the DELETE before it");
                }
            }
        }
        checkReportedCounts(knownKeys.getFirst(), rowCounts.subList(0, Math.min(reportedWriteCount, rowCounts.size())));
        return new CommitOutcome(rowCounts, knownKeys.getFirst().clientKey());
    }

    /** Returns the outcome if an earlier release has stored a write. It did not record what else that transaction had applied. */
    @Nullable
    CommitOutcome findLegacyOutcome() {
        if (keys.isEmpty() || writes.stream().noneMatch(Write::isLegacyDuplicate)) {
            return null;
        }
        if (hasSchemaChange || !writes.stream().allMatch(Write::isLegacyDuplicate)) {
            throw LegacyWrite.createUnknownOutcomeError(
                    keys.getFirst(),
                    "has stored a write with a key, but perhaps not the transaction's other statements");
        }
        return new CommitOutcome(
                writes.stream().map(Write::rowCount).toList(), keys.getFirst().clientKey());
    }

    private static void checkNotTruncated(IdempotencyKey key, RecordedOutcome outcome, Catalog freshCatalog) {
        for (long tableId : outcome.tableIds()) {
            TableDefinition table = freshCatalog
                    .findTable(tableId)
                    .orElseThrow(() -> key.createRemovedRowsError("a table that it wrote was dropped since"))
                    .definition();
            if (table.truncateVersion() > outcome.contentVersion()) {
                throw key.createRemovedRowsError("table \"%s\" was truncated since".formatted(table.name()));
            }
        }
    }

    private void recordOutcomes(List<IdempotencyKey> lookedUpKeys, Map<String, byte[]> outcomesByKey) {
        for (IdempotencyKey key : lookedUpKeys) {
            for (String logKey : key.listLogKeys()) {
                if (outcomesByKey.get(logKey) instanceof byte[] outcome) {
                    knownOutcomes.putIfAbsent(key.stepIndex(), RecordedOutcome.decode(outcome));
                }
            }
        }
    }

    private void checkReportedCounts(IdempotencyKey key, List<Long> recordedCounts) {
        for (int index = 0; index < recordedCounts.size(); index++) {
            // No retry could report another count for a write before the key.
            if (writes.get(index).stepIndex() >= key.stepIndex()
                    && writes.get(index).rowCount() != recordedCounts.get(index)) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "a concurrent attempt with idempotency key \"%s\" has committed this transaction with other row counts; a retry reports them",
                        key.clientKey());
            }
        }
    }

    private boolean isKeyedDuplicate(Write write) {
        return knownOutcomes.get(write.stepIndex()) instanceof RecordedOutcome outcome
                && outcome.keyedDigest().matches(write.digest());
    }

    private static List<RecordedOutcome.Delete> listDeletes(List<IdempotencyKey> loadKeys) {
        return loadKeys.stream()
                .map(IdempotencyKey::precedingDelete)
                .filter(Objects::nonNull)
                .map(delete -> new RecordedOutcome.Delete(delete.digest().asLong(), delete.executionId()))
                .distinct()
                .toList();
    }

    private WriteDigest computeDigest(boolean isFormatVersion1) {
        Set<Integer> keyedStepIndexes =
                keys.stream().map(IdempotencyKey::stepIndex).collect(Collectors.toSet());
        WriteDigest digest = WriteDigest.EMPTY;
        for (Write write : writes) {
            digest = digest.append(
                    isFormatVersion1 && !keyedStepIndexes.contains(write.stepIndex())
                            ? write.digest().toFormatVersion1()
                            : write.digest());
        }
        for (HashCode statement : schemaStatements.values()) {
            digest = digest.append(WriteDigest.of(statement.asLong()));
        }
        for (IdempotencyKey key : keys) {
            digest = digest.appendText(key.clientKey());
        }
        return digest;
    }
}
