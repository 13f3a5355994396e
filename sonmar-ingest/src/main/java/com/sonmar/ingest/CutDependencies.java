package com.sonmar.ingest;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In a retry, a write with an idempotency key keeps its first attempt's cut, while the other writes read a new one. If two such
 * writes have an input in common, no single run may give their combined result. The retry is then refused before any append, unless
 * the difference between the cuts is proven harmless.
 */
final class CutDependencies {
    private static final int EARLIER_GROUP_INDEX = -1;

    /** The index of a write in an earlier write group that has read its own cut. */
    private static final int EARLIER_COPY_INDEX = -2;

    private final CutComparison comparison;
    private final List<Entry> entries = new ArrayList<>();

    /** By table ID, the keys that were unused at their preview, and on whose writes others depend. */
    private final SetMultimap<Long, String> previewedKeys = HashMultimap.create();

    /** The retried writes of the message so far, without their rows, by the evaluator that identifies each. */
    private final Map<CutEvaluator, Entry> retriedEntries = new LinkedHashMap<>();

    /** By target ID and inputs, the message's first write that has no key and reads a table. It may have filled a later write's source. */
    private final Table<Long, CutInputs, Entry> copyEntries = HashBasedTable.create();

    private boolean hasCheckedWrites;

    /** @param inheritedCut the first attempt's cut of a write in an earlier write group, if it is known */
    private record Entry(
            int writeIndex,
            BufferedWrite write,
            CutEvaluator cut,
            CutInputs inputs,
            @Nullable String clientKey,
            boolean readsTargetRows,
            @Nullable Cut inheritedCut) {
        @Nullable
        Cut findFirstCut() {
            return write instanceof RegisteredWrite keyed ? keyed.findRegisteredCut() : inheritedCut;
        }

        Entry toEarlierGroup(int index) {
            return new Entry(index, new SkippedWrite(0), cut, inputs, clientKey, readsTargetRows, findFirstCut());
        }

        TableDefinition getTable() {
            return cut.getTable();
        }

        boolean hasKey() {
            return clientKey != null || write instanceof RegisteredWrite;
        }

        /** Returns whether an earlier attempt has determined the write's rows. */
        boolean isRetried(Set<Integer> skippedIndexes) {
            return writeIndex == EARLIER_GROUP_INDEX
                    || skippedIndexes.contains(writeIndex)
                    || (write instanceof RegisteredWrite keyed && keyed.isRetry());
        }

        boolean hasNewRows(Set<Integer> skippedIndexes) {
            return !isRetried(skippedIndexes) && !write.getParts().isEmpty();
        }
    }

    CutDependencies(WriteContext context) {
        comparison = new CutComparison(context);
    }

    /** Throws 40003 if another attempt has registered {@code clientKey} since {@link #checkWrites} took it for unused. */
    void recordWrite(
            int writeIndex,
            BufferedWrite write,
            WriteCommand command,
            CutInputs inputs,
            @Nullable String clientKey,
            CutEvaluator cut) {
        if (write instanceof RegisteredWrite keyed) {
            if (previewedKeys.remove(command.table().id(), keyed.getClientKey())) {
                keyed.requireFirstAttempt();
            }
            if (command.readsTargetRows()
                    && entries.stream().anyMatch(entry -> entry.inputs().readsTable(command.table()))) {
                keyed.markTargetCopied();
            }
        }
        // Consecutive inserts share a write, and need one entry unless they scan tables.
        boolean isRedundant = entries.isEmpty()
                ? inputs.isEmpty()
                : entries.getLast().writeIndex() == writeIndex
                        && inputs.scans().isEmpty()
                        && entries.getLast().inputs().equals(inputs);
        if (!isRedundant) {
            entries.add(new Entry(writeIndex, write, cut, inputs, clientKey, command.readsTargetRows(), null));
        }
    }

    /** Returns whether a write with a key, of this group or a retried one of an earlier group, has copied {@code table} to another one. */
    boolean hasKeyedReader(TableDefinition table) {
        return streamReaders(table).anyMatch(entry -> entry.hasKey() || entry.writeIndex() == EARLIER_GROUP_INDEX);
    }

    /** Like {@link #hasKeyedReader}, but also for a change of existing rows, which another write's key may cover. */
    boolean hasSkippableReader(TableDefinition table) {
        return hasKeyedReader(table) || streamReaders(table).anyMatch(Entry::readsTargetRows);
    }

    private Stream<Entry> streamReaders(TableDefinition table) {
        return entries.stream()
                .filter(entry ->
                        entry.getTable().id() != table.id() && entry.inputs().readsTable(table));
    }

    void rollBackTo(int writeIndex) {
        while (!entries.isEmpty() && entries.getLast().writeIndex() >= writeIndex) {
            entries.removeLast();
        }
    }

    void inheritRetriedWrites(CutDependencies previous) {
        entries.addAll(previous.copyEntries.values());
        entries.addAll(previous.retriedEntries.values());
    }

    void releaseWrites() {
        // A write may have become a retry when it registered its key.
        recordRetriedWrites(Set.of());
        entries.stream()
                .filter(entry -> !entry.hasKey()
                        && !entry.inputs().scans().isEmpty()
                        && !retriedEntries.containsKey(entry.cut()))
                .forEach(entry -> copyEntries
                        .row(entry.getTable().id())
                        .putIfAbsent(entry.inputs(), entry.toEarlierGroup(EARLIER_COPY_INDEX)));
        entries.clear();
    }

    /** Throws 0A000 if the writes cannot be applied safely. Only the first call checks, since it sees the writes of all stages. */
    void checkWrites(Set<Integer> skippedIndexes, BufferedWrite.CountChange countChange) {
        if (hasCheckedWrites) {
            return;
        }
        checkEntries(skippedIndexes, countChange);
        hasCheckedWrites = true;
        recordRetriedWrites(skippedIndexes);
    }

    private void recordRetriedWrites(Set<Integer> skippedIndexes) {
        entries.stream()
                .filter(entry -> !entry.inputs().isEmpty() && entry.isRetried(skippedIndexes))
                .map(entry -> entry.toEarlierGroup(EARLIER_GROUP_INDEX))
                .forEach(entry -> retriedEntries.put(entry.cut(), entry));
    }

    private void checkEntries(Set<Integer> skippedIndexes, BufferedWrite.CountChange countChange) {
        if (entries.stream().noneMatch(entry -> entry.inputs().affectsRowSelection())) {
            return;
        }
        for (Entry fixed : entries) {
            if (!fixed.inputs().isEmpty() && (fixed.hasKey() || fixed.isRetried(skippedIndexes))) {
                entries.stream()
                        .filter(other -> other.writeIndex() != fixed.writeIndex()
                                && Math.max(other.writeIndex(), fixed.writeIndex()) >= 0)
                        .forEach(other -> checkPair(fixed, other, skippedIndexes));
            }
            if (fixed.write() instanceof RegisteredWrite keyed) {
                keyed.checkCompletable(countChange);
            }
        }
    }

    private void checkPair(Entry fixed, Entry other, Set<Integer> skippedIndexes) {
        List<BooleanSupplier> conditions = listConditions(fixed, other, skippedIndexes);
        if (conditions.isEmpty()) {
            return;
        }
        if (fixed.write() instanceof RegisteredWrite keyed) {
            keyed.pinAttemptId();
        } else if (fixed.clientKey() instanceof String key) {
            previewedKeys.put(fixed.getTable().id(), key);
        }
        if (fixed.isRetried(skippedIndexes)
                && !other.isRetried(skippedIndexes)
                && !conditions.stream().allMatch(CutComparison::isProven)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the write to table \"%s\" keeps the source rows and the time of an earlier attempt, so a write to table \"%s\" that uses the current ones could lose rows; retry the first of them on its own, check the tables, and run the transaction with new keys",
                    fixed.getTable().name(), other.getTable().name());
        }
    }

    /** Returns what must hold for {@code other} to read a later cut than {@code fixed}. Independent writes have no condition. */
    private List<BooleanSupplier> listConditions(Entry fixed, Entry other, Set<Integer> skippedIndexes) {
        boolean isLater = other.writeIndex() > fixed.writeIndex();
        boolean hasSameTarget = other.getTable().id() == fixed.getTable().id();
        boolean fillsSource = !isLater && !hasSameTarget && fixed.inputs().readsTable(other.getTable());
        if (other.writeIndex() == EARLIER_COPY_INDEX && !fillsSource) {
            // A refusal could not undo it.
            return List.of();
        }
        boolean writesSource = isLater && !hasSameTarget && fixed.inputs().readsTable(other.getTable());
        if (writesSource && other.readsTargetRows()) {
            // RetriedMoves restricts it to the rows that were copied.
            return List.of();
        }
        Cut firstCut = fixed.findFirstCut();
        List<BooleanSupplier> conditions = new ArrayList<>();
        if (writesSource) {
            conditions.add(() -> !other.inputs().usesTime()
                    && comparison.replacesOnlyRowsOf(firstCut, other.getTable(), other.write()));
        }
        List<PlanNode.Scan> scans = other.inputs().scans().stream()
                .filter(scan -> scan.table().id() != fixed.getTable().id())
                .toList();
        if (isLater
                && hasSameTarget
                && other.inputs().affectsRowSelection()
                && other.readsTargetRows()
                && fixed.hasKey()) {
            conditions.add(() -> (!other.inputs().comparesTime()
                            && scans.stream().allMatch(scan -> isUnchanged(scan, firstCut, other, skippedIndexes)))
                    || (fixed.write() instanceof RegisteredWrite keyed
                            ? !keyed.sharesKeyWith(other.write().getParts())
                            : comparison.replacesOnlyRowsOf(firstCut, other.getTable(), other.write())));
        }
        if (other.hasKey() && !writesSource) {
            // It is a request of its own.
            return conditions;
        }
        for (PlanNode.Scan scan : scans) {
            if ((fillsSource || fixed.inputs().readsTable(scan.table())) && (fixed.hasKey() || writesSource)) {
                conditions.add(() -> isUnchanged(scan, firstCut, other, skippedIndexes));
            }
        }
        if (!hasSameTarget && fixed.inputs().usesTime() && other.inputs().usesTime()) {
            if (other.inputs().comparesTime() && other.inputs().readsTable(fixed.getTable())) {
                conditions.add(() -> !isLater);
            }
            if (fixed.inputs().comparesTime() && !fixed.inputs().scans().isEmpty()) {
                // A changed row may record the time up to which rows are copied.
                conditions.add(() -> comparison.replacesOnlyRowsOf(null, other.getTable(), other.write()));
            }
        }
        return conditions;
    }

    private boolean isUnchanged(PlanNode.Scan scan, @Nullable Cut firstCut, Entry reader, Set<Integer> skippedIndexes) {
        return firstCut != null
                && entries.stream()
                        .noneMatch(writer -> writer.writeIndex() < reader.writeIndex()
                                && writer.getTable().id() == scan.table().id()
                                && !writer.inputs().isEmpty()
                                && writer.hasNewRows(skippedIndexes))
                && comparison.hasSameRows(scan, firstCut, reader.cut().getCut());
    }
}
