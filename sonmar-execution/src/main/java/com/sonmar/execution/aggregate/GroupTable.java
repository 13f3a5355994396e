package com.sonmar.execution.aggregate;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.key.DistinctRows;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate states of a set of groups: the merge and final steps of an aggregation. A batch of partial states has
 * the key columns and then each aggregate's state columns. Such batches merge exactly, in any order and grouping.
 * Creating a table compiles nothing and allocates little. Used by one thread at a time.
 */
public final class GroupTable {
    /** A smaller first batch suggests a table in which hashing costs little. */
    private static final int MIN_DEPENDENCY_ROW_COUNT = 256;

    /** A smaller index fits the CPU cache. */
    private static final int MIN_DIRECT_GROUP_COUNT = 1 << 12;

    private static final int SAMPLED_GROUP_COUNT = 64;

    /** Denser values, and their pairs, are indexed by arrays. */
    private static final long MIN_INLINED_RANGE_PER_GROUP = 4;

    /** What the index and the key column take for an integer key, at least. */
    private static final int INDEXED_KEY_BYTES = 16;

    private final List<DataType> keyTypes;
    private final List<AggregateCall> aggregates;

    /**
     * Unless null, each key of the range is a group, which needs no index and no stored key, and is empty until it has rows. The
     * indexed groups follow them.
     */
    private final @Nullable KeyRange directKeys;

    private final List<KeyColumn> keyColumns = new ArrayList<>();
    private final List<Accumulator> accumulators = new ArrayList<>();
    private int[] groups = {};
    private int groupCount;
    private int expectedGroupCount;
    private GroupIndex index;
    private boolean hasExaminedValues;

    /** True while the first key has determined the others, as an ID does a name. They are then compared instead of hashed. */
    private boolean indexesFirstKeyOnly;

    /** The aggregates are neither DISTINCT nor ordered-set. Without keys, the table always has exactly one group. */
    public GroupTable(List<DataType> keyTypes, List<AggregateCall> aggregates) {
        this(keyTypes, aggregates, null);
    }

    private GroupTable(List<DataType> keyTypes, List<AggregateCall> aggregates, @Nullable KeyRange directKeys) {
        this.keyTypes = keyTypes;
        this.aggregates = aggregates;
        this.directKeys = directKeys;
        index = new GroupIndex(keyTypes);
        keyTypes.forEach(type -> keyColumns.add(KeyColumn.create(type)));
        aggregates.forEach(call -> accumulators.add(Accumulators.create(call)));
        updateGroupCount();
    }

    /** Saves rehashing in a table that has keys. */
    public void setExpectedGroupCount(int expectedCount) {
        expectedGroupCount = expectedCount;
        index.setExpectedSize(expectedCount);
    }

    public void mergeStates(Batch states) {
        assignGroups(getKeys(states));
        int column = keyTypes.size();
        for (Accumulator accumulator : accumulators) {
            accumulator.mergeStates(groups, states, column);
            column += accumulator.getStateTypes().size();
        }
    }

    /**
     * Undoes {@link #mergeStates}. A group that loses all its rows stays in the table, so a
     * caller includes {@code count(*)} and drops the groups where it is 0.
     */
    public void subtractStates(Batch states) {
        assignGroups(getKeys(states));
        int column = keyTypes.size();
        for (Accumulator accumulator : accumulators) {
            accumulator.subtractStates(groups, states, column);
            column += accumulator.getStateTypes().size();
        }
    }

    /** Returns the column types of a batch of partial states. */
    public List<DataType> getStateTypes() {
        List<DataType> types = new ArrayList<>(keyTypes);
        accumulators.forEach(accumulator -> types.addAll(accumulator.getStateTypes()));
        return types;
    }

    /** Returns the partial states, in no particular order. Later changes to the table do not affect the batch. */
    public Batch getStates() {
        if (directKeys != null) {
            return selectStates(listGroups());
        }
        List<Vector> columns = buildKeys();
        accumulators.forEach(accumulator -> columns.addAll(accumulator.getStates()));
        return new Batch(columns, groupCount);
    }

    /** Returns the keys and then the aggregates' results, in no particular order. */
    public Batch getResults() {
        checkState(directKeys == null, "a table with direct keys has only states");
        List<Vector> columns = buildKeys();
        accumulators.forEach(accumulator -> columns.add(accumulator.getResults()));
        return new Batch(columns, groupCount);
    }

    /** Returns one aggregate's results, in the order of {@link #getStates}. */
    public Vector getResults(int aggregateIndex) {
        return accumulators.get(aggregateIndex).getResults();
    }

    public int getGroupCount() {
        return groupCount;
    }

    /**
     * Returns a table with the same states that addresses them by key, if it takes at most {@code maxSlotsPerGroup} times as many groups
     * and {@code reserver} accepts the size of both tables; otherwise this one. Only {@link #getStates} and {@link StateSlices} can read it.
     */
    public GroupTable convertToDirectKeys(int maxSlotsPerGroup, LongPredicate reserver) {
        // Copying states that are objects costs more than their index.
        if (directKeys != null
                || accumulators.stream().anyMatch(GroupStateAccumulator.class::isInstance)
                || !(findKeyRange(null) instanceof KeyRange range)
                || range.keyCount() > (long) maxSlotsPerGroup * groupCount
                || !reserver.test(getSizeInBytes() + estimateStateBytes(range.keyCount()))) {
            return this;
        }
        GroupTable converted = createTable(range);
        new StateSlices(this, StateSlices.MAX_BATCH_BYTES).forEach(converted::mergeStates);
        return converted;
    }

    /** Returns an empty table in the layout that suits {@code states}, whose groups are distinct. */
    GroupTable createTableFor(Batch states) {
        GroupTable sample = createTable(null);
        sample.mergeStates(states.slice(0, Math.min(states.rowCount(), SAMPLED_GROUP_COUNT)));
        KeyRange range = supportsDirectKeys() ? KeyRange.encloseKeys((LongVector) states.getColumn(0)) : null;
        long stateBytes = sample.estimateStateBytes(states.rowCount());
        if (range != null
                && sample.estimateStateBytes(range.keyCount())
                        <= stateBytes + (long) INDEXED_KEY_BYTES * states.rowCount()) {
            return createTable(range);
        }
        GroupTable indexed = createTable(null);
        indexed.setExpectedGroupCount(states.rowCount());
        return indexed;
    }

    GroupTable createTable(@Nullable KeyRange range) {
        return new GroupTable(keyTypes, aggregates, range);
    }

    /** Returns the range of the keys of {@code selectedGroups}, if they take less memory as direct keys. */
    @Nullable
    KeyRange findCompactKeyRange(int[] selectedGroups) {
        return findKeyRange(selectedGroups) instanceof KeyRange range
                        && estimateStateBytes(range.keyCount()) <= estimateIndexedBytes(selectedGroups.length)
                ? range
                : null;
    }

    /**
     * Returns the number of groups other than {@code nonemptyGroups}, which ascend. Direct ones count only if an index would halve
     * their memory.
     */
    int countRemovableGroups(int[] nonemptyGroups) {
        int directCount = getDirectGroupCount();
        int usedCount =
                BinarySearch.findPartitionPoint(0, nonemptyGroups.length, row -> nonemptyGroups[row] < directCount);
        boolean isSparse = estimateStateBytes(directCount) > 2 * estimateIndexedBytes(usedCount);
        return groupCount - nonemptyGroups.length - (isSparse ? 0 : directCount - usedCount);
    }

    /** Estimates the size of a table of {@code count} groups that are not direct. */
    long estimateIndexedBytes(int count) {
        return directKeys == null
                ? getSizeInBytes() * count / Math.max(1, groupCount)
                : estimateStateBytes(count) + (long) INDEXED_KEY_BYTES * count;
    }

    /** Returns all groups but the empty direct ones, in ascending order. */
    int[] listGroups() {
        int directCount = getDirectGroupCount();
        int[] listed = new int[groupCount];
        int count = 0;
        if (directCount > 0) {
            long[] rowCounts = ((CountAccumulator)
                            accumulators.get(aggregates.indexOf(RetractableAggregation.COUNT_ROWS)))
                    .getCounts();
            for (int group = 0; group < directCount; group++) {
                listed[count] = group;
                count += (int) ((rowCounts[group] | -rowCounts[group]) >>> (Long.SIZE - 1));
            }
        }
        for (int group = directCount; group < groupCount; group++) {
            listed[count++] = group;
        }
        return count == groupCount ? listed : Arrays.copyOf(listed, count);
    }

    /** {@code selectedGroups} is null for all groups. */
    private @Nullable KeyRange findKeyRange(int @Nullable [] selectedGroups) {
        return (selectedGroups == null ? groupCount : selectedGroups.length) >= MIN_DIRECT_GROUP_COUNT
                        && supportsDirectKeys()
                ? KeyRange.encloseKeys(
                        (LongVector) (selectedGroups == null ? buildKeys() : selectKeys(selectedGroups)).getFirst())
                : null;
    }

    /** Only {@code count(*)} can tell which direct groups are empty. */
    private boolean supportsDirectKeys() {
        return keyTypes.size() == 1
                && keyTypes.getFirst().getRepresentation() == Representation.LONG
                && aggregates.contains(RetractableAggregation.COUNT_ROWS);
    }

    private long estimateStateBytes(int count) {
        long stateBytes =
                accumulators.stream().mapToLong(Accumulator::getSizeInBytes).sum();
        return stateBytes * count / Math.max(1, groupCount);
    }

    private int getDirectGroupCount() {
        return directKeys == null ? 0 : directKeys.keyCount();
    }

    public long getSizeInBytes() {
        long size = index.getSizeInBytes();
        for (KeyColumn column : keyColumns) {
            size += column.getSizeInBytes();
        }
        for (Accumulator accumulator : accumulators) {
            size += accumulator.getSizeInBytes();
        }
        return size;
    }

    /** Returns the group of each row of {@code keys}, in an array that the next call reuses. */
    int[] assignGroups(Batch keys) {
        if (groups.length < keys.rowCount()) {
            groups = new int[keys.rowCount()];
        }
        assignRowGroups(keys, groups).copyGroups(groups);
        return groups;
    }

    /** Returns the groups of the rows of {@code keys}. The result may use {@code buffer}, which has an element for each row. */
    RowGroups assignRowGroups(Batch keys, int[] buffer) {
        if (keyTypes.isEmpty()) {
            return new RowGroups(RowCodes.ofConstant(keys.rowCount()), null);
        }
        if (DistinctRows.findCodes(keys) instanceof RowCodes codes) {
            int[] firstRows = codes.findFirstRows();
            return assignCodeGroups(codes, firstRows, keys.select(firstRows, firstRows.length));
        }
        lookUpGroups(keys, buffer);
        return new RowGroups(new RowCodes(buffer, groupCount, keys.rowCount()), null);
    }

    /** Returns the groups of rows whose {@code codes} determine their keys. {@code firstKeys} are those of the codes' {@code firstRows}. */
    RowGroups assignCodeGroups(RowCodes codes, int[] firstRows, Batch firstKeys) {
        int[] firstGroups = new int[firstRows.length];
        lookUpGroups(firstKeys, firstGroups);
        return new RowGroups(codes, codes.indexByCode(firstRows, firstGroups));
    }

    private void lookUpGroups(Batch keys, int[] rowGroups) {
        if (directKeys == null) {
            lookUpIndexedGroups(keys, rowGroups);
            return;
        }
        int[] outsideRows = directKeys.findGroups((LongVector) keys.getColumn(0), rowGroups);
        if (outsideRows.length > 0) {
            int[] indexedGroups = new int[outsideRows.length];
            addGroups(keys.select(outsideRows, outsideRows.length), indexedGroups);
            for (int row = 0; row < outsideRows.length; row++) {
                rowGroups[outsideRows[row]] = directKeys.keyCount() + indexedGroups[row];
            }
        }
    }

    private void lookUpIndexedGroups(Batch keys, int[] rowGroups) {
        // A column that keeps the least value would keep that of a row which turns out to be in another group.
        if (groupCount == 0
                && keyTypes.size() > 1
                && keys.rowCount() >= MIN_DEPENDENCY_ROW_COUNT
                && keyColumns.stream().allMatch(KeyColumn.FirstValue.class::isInstance)) {
            replaceIndex(1);
        }
        addGroups(keys, rowGroups);
        if (indexesFirstKeyOnly
                && !IntStream.range(1, keyTypes.size())
                        .allMatch(column -> keyColumns.get(column).matchesKeys(rowGroups, keys.getColumn(column)))) {
            replaceIndex(keyTypes.size());
            index.addAll(new Batch(buildKeys(), groupCount), new int[groupCount]);
            addGroups(keys, rowGroups);
        }
        if (!hasExaminedValues && index.hasManySecondValues()) {
            hasExaminedValues = true;
            tryInlineValues();
        }
    }

    /** Saves one index for pairs such as a category and a customer. The groups keep their numbers. */
    private void tryInlineValues() {
        List<Vector> keys = buildKeys();
        if (!(keys.getLast() instanceof LongVector values)) {
            return;
        }
        LongSummary range = LongSummary.of(values);
        if (range.min() >= 0
                && range.max() <= Integer.MAX_VALUE
                && range.max() - range.min() > MIN_INLINED_RANGE_PER_GROUP * groupCount) {
            index = GroupIndex.createWithInlinedValues(keyTypes, Math.max(groupCount, expectedGroupCount));
            index.addAll(new Batch(keys, groupCount), new int[groupCount]);
        }
    }

    private void replaceIndex(int keyCount) {
        indexesFirstKeyOnly = keyCount == 1;
        index = new GroupIndex(keyTypes.subList(0, keyCount));
        index.setExpectedSize(expectedGroupCount);
    }

    private void addGroups(Batch keys, int[] rowGroups) {
        index.addAll(keys, rowGroups);
        if (getDirectGroupCount() + index.size() > groupCount) {
            updateGroupCount();
        }
        for (int column = 0; column < keyColumns.size(); column++) {
            keyColumns.get(column).addKeys(rowGroups, keys.getColumn(column), index.size());
        }
    }

    /** Returns the group of each row of the last batch, in an array that the next one reuses. */
    int[] getAssignedGroups() {
        return groups;
    }

    /** Returns the rows of {@link #getStates} with the indexes {@code selectedGroups}. */
    Batch selectStates(int[] selectedGroups) {
        List<Vector> columns = selectKeys(selectedGroups);
        accumulators.forEach(accumulator -> columns.addAll(accumulator.selectStates(selectedGroups)));
        return new Batch(columns, selectedGroups.length);
    }

    /** Returns a mutable list of the key columns of {@code selectedGroups}, which ascend. */
    List<Vector> selectKeys(int[] selectedGroups) {
        List<Vector> columns = buildKeys();
        if (directKeys != null) {
            columns.set(0, directKeys.createKeys(selectedGroups, (LongVector) columns.getFirst()));
        } else if (selectedGroups.length < groupCount) {
            columns.replaceAll(column -> column.select(selectedGroups, selectedGroups.length));
        }
        return columns;
    }

    Accumulator getAccumulator(int aggregateIndex) {
        return accumulators.get(aggregateIndex);
    }

    private void updateGroupCount() {
        groupCount = getDirectGroupCount() + index.size();
        accumulators.forEach(accumulator -> accumulator.setGroupCount(groupCount));
    }

    private Batch getKeys(Batch states) {
        return new Batch(states.columns().subList(0, keyTypes.size()), states.rowCount());
    }

    private List<Vector> buildKeys() {
        List<Vector> columns = new ArrayList<>();
        keyColumns.forEach(column -> columns.add(column.buildKeys()));
        return columns;
    }
}
