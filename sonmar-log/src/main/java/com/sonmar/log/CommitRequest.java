package com.sonmar.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One atomic commit. Nobody changes its arrays.
 *
 * @param contentVersion the catalog version that the writer used; refused unless it is the last barrier's. The parts get this version,
 *     or that of {@code barrier}.
 * @param parts get their shards' next positions in this order
 * @param writtenKeys what later conditions compare with; a table that has parts and no element here is written in every row
 * @param outcomesByKey idempotency keys, each with the opaque outcome that a duplicate receives for at least an hour
 * @param barrier refused unless its version is above the last barrier's
 * @param reservation if not null, a conflict reserves the keys of the conditions for the next commit of its owner
 */
public record CommitRequest(
        long contentVersion,
        List<StagedPart> parts,
        List<TableKeys> writtenKeys,
        List<CommitCondition> conditions,
        Map<String, byte[]> outcomesByKey,
        List<LogRegister> registers,
        @Nullable Barrier barrier,
        @Nullable KeyReservation reservation) {

    public static Builder createBuilder(long contentVersion) {
        return new Builder(contentVersion);
    }

    public CommitRequest withBarrier(Barrier newBarrier) {
        return new CommitRequest(
                contentVersion, parts, writtenKeys, conditions, outcomesByKey, registers, newBarrier, reservation);
    }

    /** Collects the components of a request. */
    public static final class Builder {
        private final long contentVersion;
        private final List<StagedPart> parts = new ArrayList<>();
        private final List<TableKeys> writtenKeys = new ArrayList<>();
        private final List<CommitCondition> conditions = new ArrayList<>();
        private final Map<String, byte[]> outcomesByKey = new LinkedHashMap<>();
        private final List<LogRegister> registers = new ArrayList<>();
        private @Nullable KeyReservation reservation;

        private Builder(long contentVersion) {
            this.contentVersion = contentVersion;
        }

        public Builder addParts(Collection<StagedPart> stagedParts) {
            parts.addAll(stagedParts);
            return this;
        }

        public Builder addWrittenKeys(TableKeys keys) {
            writtenKeys.add(keys);
            return this;
        }

        public Builder addCondition(CommitCondition condition) {
            conditions.add(condition);
            return this;
        }

        public Builder addOutcome(String idempotencyKey, byte[] outcome) {
            outcomesByKey.put(idempotencyKey, outcome);
            return this;
        }

        public Builder addRegister(LogRegister register) {
            registers.add(register);
            return this;
        }

        public Builder setReservation(@Nullable KeyReservation newReservation) {
            reservation = newReservation;
            return this;
        }

        public CommitRequest buildRequest() {
            return new CommitRequest(
                    contentVersion,
                    List.copyOf(parts),
                    List.copyOf(writtenKeys),
                    List.copyOf(conditions),
                    new LinkedHashMap<>(outcomesByKey),
                    List.copyOf(registers),
                    null,
                    reservation);
        }
    }
}
