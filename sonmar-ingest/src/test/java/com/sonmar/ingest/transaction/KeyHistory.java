package com.sonmar.ingest.transaction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The reads and writes of one key, as their clients saw them. They are linearizable if each can take effect once, between its start
 * and its end and after its predecessors, with the result that it reported.
 */
final class KeyHistory {
    private final List<Operation> operations = new ArrayList<>();

    /** {@code value} is null if the key has no row. */
    record Row(Long value) {}

    /** {@code transition} returns null for a row on which the operation could not have had its result. */
    record Operation(
            String description, long start, long end, List<Operation> predecessors, Function<Row, Row> transition) {

        @Override
        public String toString() {
            return start + "-" + end + " " + description;
        }
    }

    private record State(BitSet appliedIndexes, Row row) {}

    void addOperation(Operation operation) {
        operations.add(operation);
    }

    boolean isLinearizable() {
        List<BitSet> prerequisites = new ArrayList<>();
        for (Operation operation : operations) {
            BitSet earlier = new BitSet();
            for (int index = 0; index < operations.size(); index++) {
                Operation other = operations.get(index);
                earlier.set(
                        index,
                        other.end() < operation.start()
                                || operation.predecessors().stream().anyMatch(predecessor -> predecessor == other));
            }
            prerequisites.add(earlier);
        }
        return canComplete(new State(new BitSet(), new Row(null)), prerequisites, new HashSet<>());
    }

    @Override
    public String toString() {
        return operations.stream()
                .sorted(Comparator.comparingLong(Operation::start))
                .map(Operation::toString)
                .collect(Collectors.joining("\n"));
    }

    private boolean canComplete(State state, List<BitSet> prerequisites, Set<State> visited) {
        if (state.row() == null || !visited.add(state)) {
            return false;
        }
        for (int index = 0; index < operations.size(); index++) {
            if (!state.appliedIndexes().get(index) && containsAll(state.appliedIndexes(), prerequisites.get(index))) {
                Operation operation = operations.get(index);
                BitSet applied = (BitSet) state.appliedIndexes().clone();
                applied.set(index);
                if (canComplete(
                        new State(applied, operation.transition().apply(state.row())), prerequisites, visited)) {
                    return true;
                }
            }
        }
        return state.appliedIndexes().cardinality() == operations.size();
    }

    private static boolean containsAll(BitSet set, BitSet subset) {
        return subset.stream().allMatch(set::get);
    }
}
