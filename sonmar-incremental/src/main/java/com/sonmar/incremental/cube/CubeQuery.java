package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers one fragment from a cube: the nodes that cover its segments, the rows at their edges, and the changes up to its cut. */
final class CubeQuery {
    /** A node is refreshed when a query has to visit more versions, or aggregate more changed rows, than this. */
    private static final int MAX_PENDING_VERSION_COUNT = 10;

    private static final int MAX_PENDING_ROW_COUNT = 8192;

    private final Cube cube;
    private final CubePlan plan;
    private final ReadContext context;
    private final @Nullable Lookup rowLookup;

    CubeQuery(Cube cube, CubePlan plan, ReadContext context) {
        this.cube = cube;
        this.plan = plan;
        this.context = context;
        rowLookup = plan.getRowLookup();
    }

    /** Returns the fragment's partial states at {@code positions}, which are not before the context's version. */
    Batch run(Fragment fragment, List<Long> positions, RowBlocks blocks, long memoryLimitBytes) {
        List<NodeContent> contents = collectContents(positions, blocks);
        GroupTable groups = new GroupTable(plan.keyTypes(), plan.outputAggregates());
        FragmentExecutor remainder = new FragmentExecutor(
                plan.stages(),
                new FragmentOutput.Rows(plan.outputs()),
                fragment.context(),
                new MemoryBudget(memoryLimitBytes));
        StateBuffer buffer = new StateBuffer(cube.getStateTypes(), remainder.createSink());
        for (int index = 0; index < contents.size(); index++) {
            long time = plan.segments().get(index).start();
            NodeContent content = contents.get(index);
            content.awaitRuns().forEach(run -> buffer.addStates(time, run.selectStates(plan.lookup())));
            List<RowSelection> rows = content.awaitRows();
            if (!rows.isEmpty()) {
                buffer.addStates(
                        time, cube.getAggregator().mergeLayers(List.of(), rows).getStates());
            }
        }
        buffer.flush();
        remainder.finish().forEach(groups::mergeStates);
        return fragment.table().isKeyed() ? dropEmptiedGroups(groups.getStates()) : groups.getStates();
    }

    /** Takes every state before waiting for any, so that a slow scan cannot outlast the states of this version. */
    private List<NodeContent> collectContents(List<Long> positions, RowBlocks blocks) {
        // An index finds a lookup's rows within a second faster than finer nodes can be computed.
        long minLength = rowLookup != null ? SliceLevels.SECOND : SliceLevels.getFinestLength();
        List<TimeRows> laterChanges = context.version().getChangesUpTo(positions);
        List<NodeContent> contents = new ArrayList<>();
        List<Runnable> readAheads = new ArrayList<>();
        try (Cube.NodeFactory factory = cube.new NodeFactory(context, blocks);
                Cube.NodeFactory aheadFactory = cube.new NodeFactory(context, blocks)) {
            ReadAhead readAhead = new ReadAhead(aheadFactory, context.headTime());
            Slice window = Slice.NULLS;
            for (Slice segment : plan.segments()) {
                window = new Slice(segment.start() == window.end() ? window.start() : segment.start(), segment.end());
                long windowStart = window.start();
                NodeContent content = new NodeContent(context.version(), rowLookup);
                List<Slice> slices = SliceLevels.coverSegment(segment, minLength, context.headTime());
                slices.forEach(slice -> addSlice(slice, slice.getLength() < minLength, windowStart, factory, content));
                content.addLaterChanges(laterChanges, segment);
                contents.add(content);
                readAheads.add(() -> readAhead.prepareSegment(segment, slices.getLast(), windowStart));
            }
            if (context.scanVersion() != null) {
                readAheads.forEach(Runnable::run);
            }
        }
        return contents;
    }

    private void addSlice(
            Slice slice, boolean isEdge, long windowStart, Cube.NodeFactory factory, NodeContent content) {
        if (!isEdge) {
            SliceNode<StateRun> node = factory.obtainNode(slice, windowStart);
            List<RowSelection> changes = content.getChanges();
            int firstChange = changes.size();
            SliceNode.State<StateRun> state = content.addCubeNode(node);
            if (state != null) {
                if (context.version().getNumber() - state.version().getNumber() > MAX_PENDING_VERSION_COUNT
                        || RowSelection.countRows(changes.subList(firstChange, changes.size()))
                                > MAX_PENDING_ROW_COUNT) {
                    node.startRefresh(context.version());
                }
                return;
            }
        }
        // The slice is an edge, or a query with a later cut created its node.
        if (factory.hasParts(slice) && slice.getLength() > SliceLevels.SECOND) {
            slice.divide(SliceLevels.getChildLength(slice.getLength()))
                    .forEach(child -> addSlice(child, false, windowStart, factory, content));
        } else if (!factory.hasParts(slice) || !factory.addParts(slice, windowStart, content)) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException("the cache holds %s only at later cuts", slice);
        }
    }

    /** The last column is the count of the rows that remain in each group. */
    private static Batch dropEmptiedGroups(Batch states) {
        long[] counts = ((LongVector) states.columns().getLast()).values();
        int[] rows = IntStream.range(0, states.rowCount())
                .filter(row -> counts[row] != 0)
                .toArray();
        return new Batch(states.columns().subList(0, states.columns().size() - 1), states.rowCount())
                .select(rows, rows.length);
    }
}
