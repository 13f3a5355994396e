package com.sonmar.execution.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.aggregate.GroupChanges;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mirrors a table of row counts by two keys, of which the first nearly determines the second. */
class ViewMirrorsTest {
    private static final int KEY_COUNT = 3000;
    private static final int STEP_COUNT = 60;
    private static final List<Expression> KEYS =
            ColumnMapping.createReferences(List.of(DataType.BIGINT, DataType.BIGINT), 0);
    private static final FragmentOutput.PartialAggregate OUTPUT =
            new FragmentOutput.PartialAggregate(KEYS, List.of(), null);
    private static final Fragment FRAGMENT = new Fragment(
            new TableDefinition(
                    1, "events", List.of(new Column(1, "id", DataType.BIGINT, true)), List.of(), 1, List.of(0), null),
            List.of(0),
            ScanBounds.ALL,
            new EvaluationContext(1, "UTC", ""),
            List.of(),
            OUTPUT);

    private final ViewMirrors mirrors = new ViewMirrors(64 << 20);
    private final RetractableTable table = new RetractableAggregation(OUTPUT).createTable();
    private final Multiset<Long> keys = HashMultiset.create();
    private final List<Snapshot> snapshots = new ArrayList<>();

    private record Snapshot(ViewMirror.Version version, Set<List<Long>> expectedRows) {}

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void versionsHaveTheirRowsUntilTheyExpire(long seed) {
        Random random = new Random(seed);
        int olderVersionCount = 0;
        int expiredVersionCount = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            refreshMirror(random, random.nextInt(3));
            Snapshot newest = snapshots.getLast();
            checkRows(newest);

            Snapshot older = snapshots.get(Math.max(0, snapshots.size() - 2 - random.nextInt(8)));
            try {
                checkRows(older);
                if (older.version.mirror().equals(newest.version.mirror())) {
                    assertThat(toRows(newest.version.findChangedRows(older.version.number())))
                            .containsAll(Sets.symmetricDifference(older.expectedRows, newest.expectedRows));
                    olderVersionCount++;
                }
            } catch (ViewMirror.ExpiredVersionException _) {
                expiredVersionCount++;
            }
        }
        assertThat(olderVersionCount).isPositive();
        assertThat(expiredVersionCount).isPositive();
    }

    /** The changes have one column too few, so their addition fails after the old rows of their groups are removed. */
    @Test
    void failedChangeLeavesNoWrongVersion() {
        FragmentOutput.PartialAggregate output = new FragmentOutput.PartialAggregate(
                KEYS,
                List.of(
                        RetractableAggregation.COUNT_ROWS,
                        new AggregateCall("count", KEYS.subList(0, 1), false, null, DataType.BIGINT)),
                null);
        Fragment fragment = new Fragment(
                FRAGMENT.table(), FRAGMENT.columns(), ScanBounds.ALL, FRAGMENT.context(), List.of(), output);
        Batch states = Batch.of(LongVector.of(1), LongVector.of(1), LongVector.of(1), LongVector.of(1));
        GroupChanges allGroups = new GroupChanges(null, new ChangeCursor(1, 0), states);
        ViewMirror.Version start = mirrors.refreshMirror(fragment, 0, _ -> {}, _ -> Optional.of(allGroups.toBatches()))
                .orElseThrow();
        GroupChanges malformed =
                new GroupChanges(start.cursor(), new ChangeCursor(1, 1), states.selectColumns(List.of(0, 1, 2)));

        assertThatThrownBy(() -> start.mirror().applyChanges(start, malformed, 1))
                .isInstanceOf(IndexOutOfBoundsException.class);

        ViewMirror.Version next = mirrors.refreshMirror(
                        fragment,
                        0,
                        _ -> {},
                        cursors -> Optional.of((cursors.isEmpty()
                                        ? allGroups
                                        : new GroupChanges(
                                                cursors.getFirst(), new ChangeCursor(1, 2), states.slice(0, 0)))
                                .toBatches()))
                .orElseThrow();
        assertThat(toRows(next.filterRows(Expressions.TRUE))).isEqualTo(toRows(states));
        assertThatThrownBy(() -> start.filterRows(Expressions.TRUE))
                .isInstanceOf(ViewMirror.ExpiredVersionException.class);
    }

    @Test
    void largeMirrorDisplacesNoActiveOne() {
        ViewMirrors small = new ViewMirrors(2 << 20);
        table.addStates(toStates(LongStream.range(0, KEY_COUNT).boxed().toList()));
        assertThat(small.refreshMirror(FRAGMENT, 1, _ -> {}, this::readChanges)).isPresent();
        small.recordStateSize("state", "", 1 << 20);

        assertThat(small.refreshMirror(FRAGMENT, 2, _ -> {}, this::readChanges))
                .as("the query that finds no room")
                .isPresent();
        assertThat(small.refreshMirror(FRAGMENT, 2, _ -> {}, this::readChanges))
                .as("the next query")
                .isEmpty();
        assertThat(small.refreshMirror(FRAGMENT, 1, _ -> {}, this::readChanges))
                .as("the admitted mirror")
                .isPresent();
    }

    /** The replies to {@code laterRefreshCount} later requests arrive first. */
    private void refreshMirror(Random random, int laterRefreshCount) {
        changeTable(random);
        Set<List<Long>> expectedRows = keys.entrySet().stream()
                .map(entry -> List.of(getFirstKey(entry.getElement()), entry.getElement(), (long) entry.getCount()))
                .collect(Collectors.toSet());
        try {
            mirrors.refreshMirror(FRAGMENT, 0, _ -> {}, cursors -> {
                        Optional<List<Batch>> reply = readChanges(cursors);
                        if (laterRefreshCount > 0) {
                            refreshMirror(random, laterRefreshCount - 1);
                        }
                        return reply;
                    })
                    .ifPresent(version -> snapshots.add(new Snapshot(version, expectedRows)));
        } catch (ViewMirror.ExpiredVersionException e) {
            assertThat(laterRefreshCount).isPositive();
        }
    }

    private Optional<List<Batch>> readChanges(List<ChangeCursor> cursors) {
        return table.readChanges(cursors, _ -> {}).map(GroupChanges::toBatches);
    }

    /** A large removal makes the table drop its empty groups. */
    private void changeTable(Random random) {
        List<Long> added = random.longs(random.nextInt(random.nextInt(4) == 0 ? 1500 : 40), 0, KEY_COUNT)
                .boxed()
                .toList();
        keys.addAll(added);
        int removalPeriod = random.nextInt(8) == 0 ? 2 : 50;
        List<Long> removed =
                keys.stream().filter(_ -> random.nextInt(removalPeriod) == 0).toList();
        removed.forEach(keys::remove);
        assertThat(table.applyDelta(List.of(toStates(added)), List.of(toStates(removed))))
                .isTrue();
    }

    private static void checkRows(Snapshot snapshot) {
        List<List<Long>> rows = toRows(snapshot.version.filterRows(Expressions.TRUE));
        assertThat(rows).hasSize(snapshot.version.rowCount()).hasSameSizeAs(snapshot.expectedRows);
        assertThat(Set.copyOf(rows)).isEqualTo(snapshot.expectedRows);

        Batch firstKeys = Batch.of(
                LongVector.of(LongStream.range(0, 200).map(key -> key / 2).toArray()));
        assertThat(toRows(snapshot.version.findRows(KEYS.subList(0, 1), firstKeys)))
                .containsExactlyInAnyOrderElementsOf(Sets.filter(snapshot.expectedRows, row -> row.getFirst() < 100));
    }

    private static Batch toStates(List<Long> keys) {
        return Batch.of(
                LongVector.of(
                        keys.stream().mapToLong(ViewMirrorsTest::getFirstKey).toArray()),
                LongVector.of(Longs.toArray(keys)),
                LongVector.of(keys.stream().mapToLong(_ -> 1).toArray()));
    }

    private static long getFirstKey(long key) {
        return key * 9 / 10;
    }

    private static List<List<Long>> toRows(Batch states) {
        return IntStream.range(0, states.rowCount())
                .mapToObj(row -> Transforms.mapList(states.columns(), column -> ((LongVector) column).values()[row]))
                .toList();
    }
}
