package com.sonmar.incremental.cube;

import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a slice at a version: the layers of some states, and the rows that those lack. */
final class NodeContent {
    private final List<SliceNode.State<StateRun>> cubeStates = new ArrayList<>();
    private final List<BlockRange> blockRanges = new ArrayList<>();
    private final List<RowSelection> changes = new ArrayList<>();
    private final Version version;
    private final @Nullable Lookup rowLookup;

    private record BlockRange(SliceNode.State<List<TimeRows>> state, Slice slice) {}

    NodeContent(Version version, @Nullable Lookup rowLookup) {
        this.version = version;
        this.rowLookup = rowLookup;
    }

    /** Adds a whole cube node, and returns its state; null if it has none at this version. */
    SliceNode.@Nullable State<StateRun> addCubeNode(SliceNode<StateRun> node) {
        SliceNode.State<StateRun> state = node.findState(version);
        if (state != null) {
            addCubeState(state, node.getSlice());
        }
        return state;
    }

    /** Adds a state, all of whose rows lie in {@code slice}, and the changes of that slice since. */
    void addCubeState(SliceNode.State<StateRun> state, Slice slice) {
        cubeStates.add(state);
        state.version().selectChangesUpTo(version, slice, rowLookup, changes);
    }

    Version getVersion() {
        return version;
    }

    /** Adds a part of a row block, and returns false if it has no state at this version. */
    boolean addBlockRange(SliceNode<List<TimeRows>> block, Slice slice) {
        SliceNode.State<List<TimeRows>> state = block.findState(version);
        if (state != null) {
            blockRanges.add(new BlockRange(state, slice));
            state.version().selectChangesUpTo(version, slice, rowLookup, changes);
        }
        return state != null;
    }

    /** Adds rows that changed after the version. */
    void addLaterChanges(List<TimeRows> laterChanges, Slice slice) {
        laterChanges.forEach(rows -> rows.selectRows(slice, rowLookup, changes));
    }

    /** The changes added so far; the list grows. */
    List<RowSelection> getChanges() {
        return changes;
    }

    /** Waits for the bases. */
    List<StateRun> awaitRuns() {
        List<StateRun> runs = new ArrayList<>();
        cubeStates.forEach(state -> runs.addAll(state.getLayers()));
        return runs;
    }

    /** Waits for the row blocks, and returns every row that is not in a run. */
    List<RowSelection> awaitRows() {
        List<RowSelection> selections = new ArrayList<>(changes);
        for (BlockRange range : blockRanges) {
            for (List<TimeRows> layer : range.state().getLayers()) {
                layer.forEach(rows -> rows.selectRows(range.slice(), rowLookup, selections));
            }
        }
        return selections;
    }
}
