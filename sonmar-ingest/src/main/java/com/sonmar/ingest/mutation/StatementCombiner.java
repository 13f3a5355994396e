package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.CommitRequests;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for a hot key. The single-row transactions that arrive while their key has a commit in flight are evaluated
 * one on top of the other after one read, and share the next commit.
 */
public final class StatementCombiner {
    private final WriteMemoryPool replayMemory;
    private final Consumer<TableChanges> committer;
    /** The statements that wait for each key with a commit in flight. */
    private final Map<Target, List<Member>> waitingMembers = new HashMap<>();

    private record Target(TableDefinition table, RowKey key) {}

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

    /** {@code committer} commits a group's changes, or throws. */
    public StatementCombiner(WriteMemoryPool replayMemory, Consumer<TableChanges> committer) {
        this.replayMemory = replayMemory;
        this.committer = committer;
    }

    public static boolean acceptsWrite(ConditionalWrite write) {
        return write.getRowCount() == 1
                && !write.getTable().isVersioned()
                && write.statement().readsOnlyOwnRows();
    }

    /** Returns the row count of {@code write}, which is a whole transaction. {@code commitAlone} commits it unless its key is busy. */
    public long commitStatement(ConditionalWrite write, LongSupplier commitAlone) {
        TableDefinition table = write.getTable();
        Target target = new Target(
                table, RowKey.of(table, write.parts().getFirst().getChanges().rows(), 0));
        Member member = new Member(write);
        if (enqueueIfBusy(target, member)) {
            try {
                return member.result.get();
            } catch (InterruptedException e) {
                // The group runs on after a cancellation.
                throw CommitRequests.createUnknownOutcomeError(
                        Futures.toCancellation(e).getMessage());
            } catch (ExecutionException e) {
                throw SonmarException.from(e);
            }
        }
        try {
            return commitAlone.getAsLong();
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
            Thread.startVirtualThread(() -> commitGroup(new Group(target, members, replayMemory.createReservation())));
        }
    }

    private void commitGroup(Group group) {
        try (WriteMemoryPool.Reservation _ = group.memory) {
            committer.accept(group);
            for (Member member : group.getIncludedMembers()) {
                if (member.failure == null) {
                    member.result.complete(member.rowCount);
                } else {
                    member.result.completeExceptionally(member.failure);
                }
            }
        } catch (RuntimeException | Error e) {
            group.getIncludedMembers().forEach(member -> member.result.completeExceptionally(e));
        } finally {
            startNextGroup(group.target, group.members.subList(group.includedCount, group.members.size()));
        }
    }

    /** The change of each member in order, until they fill an entry. A member that fails changes nothing. */
    private static final class Group implements TableChanges {
        private static final long MAX_BYTES = 1 << 20;

        final Target target;
        final List<Member> members;
        final WriteMemoryPool.Reservation memory;
        int includedCount;
        private final ConditionalWrite first;
        private List<Part> parts = List.of();
        /** Null until the members are evaluated together. */
        private @Nullable ReadVersion readVersion;

        Group(Target target, List<Member> members, WriteMemoryPool.Reservation memory) {
            this.target = target;
            this.members = members;
            this.memory = memory;
            first = members.getFirst().write;
            includedCount = members.size();
        }

        List<Member> getIncludedMembers() {
            return members.subList(0, includedCount);
        }

        @Override
        public List<Part> getParts() {
            return parts;
        }

        @Override
        public CommitCondition createCondition() {
            return new CommitCondition(
                    CommitRequests.collectKeys(target.table().id(), first.parts()),
                    (readVersion == null ? first.readVersion() : readVersion).positions());
        }

        @Override
        public Optional<TableKeys> findReadMarker() {
            return TableChanges.super
                    .findReadMarker()
                    .filter(_ -> members.stream()
                            .anyMatch(member -> member.write.statement().dependsOnStoredRows()));
        }

        @Override
        public void checkDefinition(Catalog catalog) {
            DefinitionCheck.checkNames(catalog, target.table(), _ -> true);
            DefinitionCheck.checkNotTruncated(catalog, target.table());
        }

        @Override
        public boolean needsReplay(Catalog catalog) {
            return readVersion == null
                    || !readVersion.hasSameArchive(
                            catalog, target.table(), first.cut().getServices().archive());
        }

        @Override
        public void replayChanges(PinnedCut freshCut) {
            memory.releaseAll();
            TableDefinition table = target.table();
            EvaluationServices services = first.cut().getServices();
            List<RowKey> keys = List.of(target.key());
            PartBuilder builder = services.createPartBuilder(table, memory);
            new StoredRowReader(CutEvaluator.createReader(services, table, PendingTables.NONE, () -> freshCut))
                    .forEachRowBatch(
                            keys,
                            keys,
                            false,
                            memory,
                            (_, rows) -> builder.add(
                                    KeyChange.gatherChanges(table, evaluateMembers(rows.get(target.key())))));
            parts = builder.finish();
            readVersion = ReadVersion.of(freshCut, table);
        }

        private List<KeyChange> evaluateMembers(@Nullable RowReference storedRow) {
            List<KeyChange> changes = new ArrayList<>();
            long byteCount = 0;
            for (includedCount = 0; includedCount < members.size() && byteCount < MAX_BYTES; ) {
                RowReference row =
                        changes.isEmpty() ? storedRow : changes.getLast().findNewRow();
                for (KeyChange change : evaluateMember(members.get(includedCount++), row)) {
                    byteCount += change.toReference().getSizeInBytes();
                    changes.add(change);
                }
            }
            return changes;
        }

        private List<KeyChange> evaluateMember(Member member, @Nullable RowReference row) {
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
