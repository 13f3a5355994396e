package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for a hot key. The single-row statements that arrive while their key has an append in flight are evaluated
 * one on top of the other after one read, and share the next entry.
 */
final class StatementCombiner {
    /** The statements that wait for each key with an append in flight. */
    private final Map<Target, List<Member>> waitingMembers = new HashMap<>();

    record Target(TableDefinition table, String timeZone, RowKey key) {}

    /** Evaluates a statement on the target's key and appends the result, until that commits. */
    interface GroupAppender {
        void appendStatement(KeyedStatement statement, WriteOutcome outcome);
    }

    private static final class Member {
        final KeyedStatement statement;
        final CompletableFuture<Long> result = new CompletableFuture<>();

        /** The outcome of the last evaluation. */
        long rowCount;

        @Nullable
        SonmarException failure;

        Member(KeyedStatement statement) {
            this.statement = statement;
        }
    }

    /** Returns the row count of {@code statement}, which {@code appendAlone} appends unless the key is busy. */
    long runStatement(
            Target target,
            KeyedStatement statement,
            WriteOutcome outcome,
            LongSupplier appendAlone,
            GroupAppender appender) {
        Member member = new Member(statement);
        if (enqueueIfBusy(target, member)) {
            try {
                return Futures.getResult(member.result.copy());
            } finally {
                // The group runs on after a cancellation, and translates its own failures.
                if (!member.result.isCompletedExceptionally()) {
                    outcome.markPossiblyWritten();
                }
            }
        }
        try {
            return appendAlone.getAsLong();
        } finally {
            startNextGroup(target, List.of(), appender);
        }
    }

    private synchronized boolean enqueueIfBusy(Target target, Member member) {
        List<Member> waiting = waitingMembers.putIfAbsent(target, new ArrayList<>());
        return waiting != null && waiting.add(member);
    }

    private synchronized void startNextGroup(Target target, List<Member> postponed, GroupAppender appender) {
        List<Member> members = requireNonNull(waitingMembers.remove(target));
        members.addAll(0, postponed);
        if (!members.isEmpty()) {
            waitingMembers.put(target, new ArrayList<>());
            Thread.startVirtualThread(() -> appendGroup(new Group(target, members), appender));
        }
    }

    private void appendGroup(Group group, GroupAppender appender) {
        WriteOutcome outcome = new WriteOutcome();
        try {
            appender.appendStatement(group, outcome);
            for (Member member : group.getIncludedMembers()) {
                if (member.failure == null) {
                    member.result.complete(member.rowCount);
                } else {
                    member.result.completeExceptionally(member.failure);
                }
            }
        } catch (RuntimeException | Error e) {
            group.getIncludedMembers()
                    .forEach(member -> member.result.completeExceptionally(outcome.translateFailure(e)));
        } finally {
            startNextGroup(group.target, group.members.subList(group.includedCount, group.members.size()), appender);
        }
    }

    /** Outputs the change of each member in order, until they fill an entry. A member that fails changes nothing. */
    private static final class Group implements KeyedStatement {
        private static final long MAX_BYTES = 1 << 20;

        final Target target;
        final List<Member> members;
        int includedCount;

        Group(Target target, List<Member> members) {
            this.target = target;
            this.members = members;
            includedCount = members.size();
        }

        List<Member> getIncludedMembers() {
            return members.subList(0, includedCount);
        }

        @Override
        public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
            evaluateKeys(cut, Set.of(target.key()), buffered, output);
        }

        @Override
        public void evaluateKeys(
                CutEvaluator cut, Set<RowKey> keys, BufferedRows buffered, Consumer<InputRows> output) {
            long byteCount = 0;
            for (includedCount = 0; includedCount < members.size() && byteCount < MAX_BYTES; ) {
                for (InputRows rows : evaluateMember(members.get(includedCount++), cut, keys, buffered)) {
                    byteCount +=
                            Arrays.stream(RowValidator.getRowSizes(rows.rows())).sum();
                    buffered.addRows(rows);
                    output.accept(rows);
                }
            }
        }

        @Override
        public boolean readsOnlyOwnRows() {
            return true;
        }

        private List<InputRows> evaluateMember(
                Member member, CutEvaluator cut, Set<RowKey> keys, BufferedRows buffered) {
            RowValidator validator = new RowValidator(target.table());
            List<InputRows> changes = new ArrayList<>();
            try {
                member.statement.evaluateKeys(cut, keys, buffered, rows -> changes.add(validator.validate(rows)));
                member.rowCount = validator.getRowCount();
                member.failure = null;
                return changes;
            } catch (SonmarException e) {
                member.failure = e;
                return List.of();
            }
        }
    }
}
