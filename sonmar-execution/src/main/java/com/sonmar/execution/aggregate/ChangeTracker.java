package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records when each group of a {@link RetractableTable} last changed. The sequence advances when changes are read. */
final class ChangeTracker {
    private final long tableId;
    private int sequence;
    private boolean hasUnreadChanges;

    /** By group. */
    private int[] sequences = {};

    /** The empty groups that the table dropped last, and their sequences. */
    private @Nullable Batch droppedStates;

    private int[] droppedSequences = {};

    /** An earlier cursor has missed the removal of a group that is forgotten. */
    private int minSequence;

    ChangeTracker() {
        this(new ChangeCursor(ThreadLocalRandom.current().nextLong(), 0));
    }

    private ChangeTracker(ChangeCursor start) {
        tableId = start.tableId();
        sequence = start.sequence();
        minSequence = sequence;
    }

    /** Continues the tracker that returned {@code unread}. {@code table} has the same states as that one's. */
    ChangeTracker(UnreadChanges unread, GroupTable table) {
        this(unread.cursor());
        if (unread.changedKeys().rowCount() > 0) {
            table.assignGroups(unread.changedKeys());
            recordChanges(table.getAssignedGroups(), unread.changedKeys().rowCount(), table.getGroupCount());
        }
        droppedStates = unread.removedStates();
        droppedSequences = new int[droppedStates.rowCount()];
        Arrays.fill(droppedSequences, sequence + 1);
        hasUnreadChanges |= droppedSequences.length > 0;
    }

    /** Returns null if a removal is forgotten, or if the changes are more than half as many as the groups of {@code table}. */
    @Nullable
    UnreadChanges findUnreadChanges(GroupTable table, IntPredicate hasRows) {
        ChangeCursor cursor = new ChangeCursor(tableId, sequence);
        int[] changed = findChangedGroups(cursor);
        int changeCount = changed.length + findIndexesAfter(droppedSequences, cursor).length;
        if (sequence < minSequence || changeCount > table.getGroupCount() / 2) {
            return null;
        }
        int[] nonempty = IntStream.of(changed).filter(hasRows).toArray();
        Batch emptyStates = table.selectStates(
                IntStream.of(changed).filter(hasRows.negate()).toArray());
        return new UnreadChanges(
                cursor,
                new Batch(table.selectKeys(nonempty), nonempty.length),
                addDroppedStates(cursor, emptyStates, table.getStateTypes()));
    }

    void recordChanges(int[] groups, int count, int groupCount) {
        if (sequences.length < groupCount) {
            sequences = Arrays.copyOf(sequences, Accumulator.growLength(sequences.length, groupCount));
        }
        for (int row = 0; row < count; row++) {
            sequences[groups[row]] = sequence + 1;
        }
        hasUnreadChanges |= count > 0;
    }

    /** Call it when {@code table} is replaced by one that has only {@code keptGroups}, which ascend, as its {@code newGroups}. */
    void recordDrop(GroupTable table, int[] keptGroups, int[] newGroups) {
        int[] dropped = IntStream.range(0, table.getGroupCount())
                .filter(group -> getSequence(group) > 0 && Arrays.binarySearch(keptGroups, group) < 0)
                .toArray();
        minSequence = IntStream.of(droppedSequences).reduce(minSequence, Math::max);
        droppedStates = table.selectStates(dropped);
        droppedSequences = IntStream.of(dropped).map(this::getSequence).toArray();
        int[] newSequences = new int[IntStream.of(newGroups).max().orElse(-1) + 1];
        for (int index = 0; index < keptGroups.length; index++) {
            newSequences[newGroups[index]] = getSequence(keptGroups[index]);
        }
        sequences = newSequences;
    }

    /** Returns the one of {@code cursors} from which changes can be read, if any. */
    @Nullable
    ChangeCursor findStart(List<ChangeCursor> cursors) {
        return Iterables.find(cursors, cursor -> cursor.tableId() == tableId && cursor.sequence() >= minSequence, null);
    }

    int[] findChangedGroups(ChangeCursor start) {
        return start.sequence() == sequence && !hasUnreadChanges ? new int[0] : findIndexesAfter(sequences, start);
    }

    /** {@code states} are those of {@link #findChangedGroups} or, without {@code start}, of all groups. */
    GroupChanges createChanges(@Nullable ChangeCursor start, Batch states, List<DataType> stateTypes) {
        sequence += hasUnreadChanges ? 1 : 0;
        hasUnreadChanges = false;
        return new GroupChanges(
                start,
                new ChangeCursor(tableId, sequence),
                start == null ? states : addDroppedStates(start, states, stateTypes));
    }

    long getSizeInBytes() {
        return (long) Integer.BYTES * (sequences.length + droppedSequences.length)
                + (droppedStates == null ? 0 : droppedStates.getSizeInBytes());
    }

    private Batch addDroppedStates(ChangeCursor start, Batch states, List<DataType> stateTypes) {
        int[] dropped = findIndexesAfter(droppedSequences, start);
        return dropped.length == 0
                ? states
                : Batch.concatenate(
                        stateTypes, List.of(requireNonNull(droppedStates).select(dropped, dropped.length), states));
    }

    private int getSequence(int group) {
        return group < sequences.length ? sequences[group] : 0;
    }

    private static int[] findIndexesAfter(int[] sequences, ChangeCursor start) {
        IntStream.Builder indexes = IntStream.builder();
        for (int index = 0; index < sequences.length; index++) {
            if (sequences[index] > start.sequence()) {
                indexes.add(index);
            }
        }
        return indexes.build().toArray();
    }
}
