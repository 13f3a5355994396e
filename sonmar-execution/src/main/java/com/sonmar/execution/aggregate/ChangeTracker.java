package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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

    /** Continues the tracker of another table with the same states, whose {@link #findCurrentCursor} was {@code start}. */
    ChangeTracker(ChangeCursor start) {
        tableId = start.tableId();
        sequence = start.sequence();
        minSequence = sequence;
    }

    /** Returns the cursor of the last read, unless a group has changed since. */
    @Nullable
    ChangeCursor findCurrentCursor() {
        return hasUnreadChanges ? null : new ChangeCursor(tableId, sequence);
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
        int[] dropped = start == null ? new int[0] : findIndexesAfter(droppedSequences, start);
        return new GroupChanges(
                start,
                new ChangeCursor(tableId, sequence),
                dropped.length == 0
                        ? states
                        : Batch.concatenate(
                                stateTypes,
                                List.of(requireNonNull(droppedStates).select(dropped, dropped.length), states)));
    }

    long getSizeInBytes() {
        return (long) Integer.BYTES * (sequences.length + droppedSequences.length)
                + (droppedStates == null ? 0 : droppedStates.getSizeInBytes());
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
