package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for a hot key. The single-row statements that arrive while their key has an append in flight are evaluated
 * one on top of the other after one read, and share the next entry.
 */
final class StatementCombiner {
    /** The statements that wait for each key with an append in flight. */
    private final Map<Target, List<Member>> waitingMembers = new HashMap<>();

    private record Target(TableDefinition table, int shard, RowKey key) {}

    private static final class Member {
        final ConditionalWrite write;
        final CompletableFuture<Long> result = new CompletableFuture<>();

        /** The outcome of the last evaluation. */
        long rowCount;

        @Nullable
        SonmarException failure;

        Member(ConditionalWrite write) {
            this.write = write;
        }
    }

    /** Returns the row count of {@code write}, which changes only {@code key}. {@code appendAlone} appends it unless the key is busy. */
    long runStatement(PendingKey key, ConditionalWrite write, LongSupplier appendAlone) {
        Target target = new Target(write.getTable(), key.getShard(), key.getKey());
        Member member = new Member(write);
        if (enqueueIfBusy(target, member)) {
            write.buffered().markKeyDiverged(key.getKey());
            try {
                long rowCount = member.result.get();
                write.outcome().markPossiblyWritten();
                return rowCount;
            } catch (InterruptedException e) {
                // The group runs on after a cancellation.
                write.outcome().markPossiblyWritten();
                throw Futures.toCancellation(e);
            } catch (ExecutionException e) {
                // The group translates its own failures.
                throw SonmarException.from(requireNonNull(e.getCause()));
            }
        }
        try {
            return appendAlone.getAsLong();
        } finally {
            startNextGroup(target, List.of());
        }
    }

    private synchronized boolean enqueueIfBusy(Target target, Member member) {
        List<Member> waiting = waitingMembers.putIfAbsent(target, new ArrayList<>());
        return waiting != null && waiting.add(member);
    }

    private synchronized void startNextGroup(Target target, List<Member> postponed) {
        List<Member> members = requireNonNull(waitingMembers.remove(target));
        members.addAll(0, postponed);
        if (!members.isEmpty()) {
            waitingMembers.put(target, new ArrayList<>());
            Thread.startVirtualThread(() -> appendGroup(new Group(target, members)));
        }
    }

    private void appendGroup(Group group) {
        WriteOutcome outcome = new WriteOutcome();
        try {
            group.appendUntilCommitted(outcome);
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
            startNextGroup(group.target, group.members.subList(group.includedCount, group.members.size()));
        }
    }

    /** Appends the change of each member in order, until they fill an entry. A member that fails changes nothing. */
    private static final class Group {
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

        void appendUntilCommitted(WriteOutcome outcome) {
            ConditionalWrite first = members.getFirst().write;
            WriteContext context = first.cut().getContext();
            ConditionalAppender appender = new ConditionalAppender(
                    context,
                    target.table(),
                    outcome,
                    (cut, keys, memory) -> evaluateMembers(cut, keys.getFirst(), memory));
            appender.addStaleKeys(target.shard(), () -> List.of(new PendingKey(target.key(), target.shard(), 0)));
            context.keyLocks().runLocked(target.table().id(), first.parts(), appender::appendUntilCommitted);
        }

        private void evaluateMembers(CutEvaluator cut, PendingKey key, WriteMemoryPool.Reservation memory) {
            List<RowKey> keys = List.of(target.key());
            new StoredRowReader(cut)
                    .forEachRowBatch(keys, keys, false, memory, (_, rows) -> key.restartFrom(rows.get(target.key())));
            List<KeyChange> changes = new ArrayList<>();
            key.setChanges(changes);
            long byteCount = 0;
            for (includedCount = 0; includedCount < members.size() && byteCount < MAX_BYTES; ) {
                for (KeyChange change : evaluateMember(members.get(includedCount++), key.findOutputRow(), memory)) {
                    byteCount += RowValidator.getRowSizes(change.batch())[change.row()];
                    changes.add(change);
                }
            }
        }

        private List<KeyChange> evaluateMember(
                Member member, @Nullable RowReference row, WriteMemoryPool.Reservation memory) {
            List<KeyChange> changes = new ArrayList<>();
            try {
                member.write.evaluateKeys(List.of(target.key()), _ -> row, memory, (_, change) -> changes.add(change));
                member.rowCount = changes.size();
                member.failure = null;
                return changes;
            } catch (SonmarException e) {
                member.failure = e;
                return List.of();
            }
        }
    }
}
