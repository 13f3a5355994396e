package com.sonmar.simulation.system;

import com.sonmar.simulation.system.RowGroup.Addition;
import com.sonmar.simulation.system.RowGroup.Change;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Write;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks each read of {@link ErasureWorkload} against the statements that the clients have sent for each {@link RowGroup}. */
record ErasureChecker(List<RowGroup> groups, List<GroupRead> reads) {
    private static final String VISIBLE = "P1 (acknowledged writes are visible)";
    private static final String APPLIED_ONCE = "P2 (rows are counted once)";
    private static final String ONE_CUT = "P3 (a query reads one cut)";
    private static final String RERUNS = "P4 (reruns are identical)";
    private static final String ATOMIC = "P6 (transactions are atomic)";
    private static final String POLICIES = "the row policies";

    /** Throws an error for the first violation. */
    void checkPromises() {
        groups.forEach(ErasureChecker::checkRowCounts);
        for (GroupRead read : reads) {
            for (List<Long> row : read.result().rows()) {
                RowGroup group = groups.get(Math.toIntExact(row.getFirst()));
                require(read.selection().includesGroup(group), ONE_CUT, "%s has the unselected %s", read, group);
            }
            groups.stream().filter(read.selection()::includesGroup).forEach(group -> checkGroup(read, group));
        }
    }

    /** All attempts of a statement report one count, which is 0 only after a delete. At most one delete finds the rows. */
    private static void checkRowCounts(RowGroup group) {
        for (Change change : Stream.concat(group.additions.stream().map(Addition::change), group.deletes.stream())
                .toList()) {
            boolean mayFollowDelete = group.deletes.stream()
                    .anyMatch(delete -> !delete.equals(change)
                            && mayPrecede(delete.write(), change.write().endNanos()));
            require(
                    change.reportsCount(RowGroup.ROW_COUNT) || (mayFollowDelete && change.reportsCount(0)),
                    APPLIED_ONCE,
                    "%s has a wrong row count",
                    change);
        }
        require(
                group.deletes.stream().filter(delete -> !delete.reportsCount(0)).count() <= 1,
                APPLIED_ONCE,
                "several of %s have deleted the rows",
                group.deletes);
    }

    private void checkGroup(GroupRead read, RowGroup group) {
        long rowCount = read.countRows(group);
        require(rowCount <= RowGroup.ROW_COUNT, APPLIED_ONCE, "%s has %s rows of %s", read, rowCount, group);
        require(rowCount % RowGroup.ROW_COUNT == 0, ATOMIC, "%s has %s rows of %s", read, rowCount, group);
        if (read.isRestricted()) {
            require(
                    rowCount == 0
                            || group.restrictions.stream()
                                    .noneMatch(write -> write.isAcknowledgedBefore(read.startNanos())),
                    POLICIES,
                    "%s has %s after %s",
                    read,
                    group,
                    group.restrictions);
            if (rowCount == 0 && group.restrictions.stream().anyMatch(write -> mayPrecede(write, read.endNanos()))) {
                return;
            }
        }
        if (read.original() instanceof GroupRead original) {
            require(
                    rowCount == original.countRows(group) && read.sumAmounts(group) == original.sumAmounts(group),
                    RERUNS,
                    "%s differs in %s from %s",
                    read,
                    group,
                    original);
            return;
        }
        if (rowCount == 0) {
            checkAbsence(read, group);
        } else {
            checkAmount(read, group);
        }
        reads.stream()
                .filter(earlier -> earlier.original() == null && earlier.endNanos() < read.startNanos())
                .filter(earlier ->
                        !earlier.isRestricted() && earlier.selection().includesGroup(group))
                .forEach(earlier -> checkOrder(earlier, read, group));
    }

    private static void checkAbsence(GroupRead read, RowGroup group) {
        require(
                !isInsertedBefore(group, read.startNanos()) || mayBeDeletedBefore(group, read.endNanos()),
                VISIBLE,
                "%s lacks %s",
                read,
                group);
    }

    private static void checkAmount(GroupRead read, RowGroup group) {
        for (Change delete : group.deletes) {
            require(!delete.write().isAcknowledgedBefore(read.startNanos()), ONE_CUT, "%s follows %s", read, delete);
        }
        long expectedSum = 0;
        for (Addition addition : group.additions) {
            Change change = addition.change();
            long count = countApplications(read, group, addition);
            require(count <= RowGroup.ROW_COUNT, APPLIED_ONCE, "%s repeats %s", read, change);
            require(count % RowGroup.ROW_COUNT == 0, ATOMIC, "%s has a part of %s", read, change);
            if (count == 0) {
                require(!change.write().isAcknowledgedBefore(read.startNanos()), VISIBLE, "%s lacks %s", read, change);
            } else {
                require(
                        mayPrecede(change.write(), read.endNanos()) && change.reportsCount(RowGroup.ROW_COUNT),
                        APPLIED_ONCE,
                        "%s has the effect of %s",
                        read,
                        change);
            }
            expectedSum += count * addition.amount();
        }
        require(
                expectedSum > 0 && read.sumAmounts(group) == expectedSum,
                APPLIED_ONCE,
                "%s has an amount that no statement gave %s",
                read,
                group);
    }

    /** A write with an unknown outcome is final once a read has shown it. */
    private static void checkOrder(GroupRead earlier, GroupRead later, RowGroup group) {
        boolean isOrdered;
        if (later.countRows(group) == 0) {
            isOrdered = earlier.countRows(group) == 0 || mayBeDeletedBefore(group, later.endNanos());
        } else if (earlier.countRows(group) == 0) {
            isOrdered = !isInsertedBefore(group, earlier.startNanos());
        } else {
            isOrdered = group.additions.stream()
                    .allMatch(addition ->
                            countApplications(earlier, group, addition) <= countApplications(later, group, addition));
        }
        require(isOrdered, ONE_CUT, "%s has an older state of %s than %s", later, group, earlier);
    }

    /** Returns how many times {@code addition} was applied to a row, which is its digit of the rows' sum. */
    private static long countApplications(GroupRead read, RowGroup group, Addition addition) {
        return read.sumAmounts(group) / addition.amount() % RowGroup.AMOUNT_RADIX;
    }

    private static boolean isInsertedBefore(RowGroup group, long nanos) {
        return group.additions.stream()
                .anyMatch(addition -> addition.change().write().isAcknowledgedBefore(nanos));
    }

    private static boolean mayBeDeletedBefore(RowGroup group, long nanos) {
        return group.deletes.stream()
                .anyMatch(delete -> mayPrecede(delete.write(), nanos) && delete.reportsCount(RowGroup.ROW_COUNT));
    }

    private static boolean mayPrecede(Write write, long nanos) {
        return write.outcome() != Outcome.REFUSED && write.startNanos() <= nanos;
    }

    private static void require(boolean condition, String promise, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new AssertionError("violation of " + promise + ": " + format.formatted(arguments));
        }
    }
}
