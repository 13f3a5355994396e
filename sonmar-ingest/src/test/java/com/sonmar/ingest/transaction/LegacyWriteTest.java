package com.sonmar.ingest.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.FakeCluster;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.entry.RowChanges;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Retries of writes that a release without a commit shard has registered. */
class LegacyWriteTest extends WriteFixture {
    private static final String LOG_KEY = EVENTS.id() + ":key-1";
    private static final String TEXT = "id,n\n1,1\n2,2\n3,3\n";
    private static final byte[] LOAD_DIGEST = Hashing.sha256()
            .newHasher()
            .putBytes(Hashing.sha256().hashString(TEXT, UTF_8).asBytes())
            .putUnencodedChars("csv")
            .hash()
            .asBytes();

    @Test
    void aCompleteWriteReportsItsCountUntilItsTableIsTruncated() {
        registerLoad(LOG_KEY, "first", 2);
        assertThat(retryLoad(EVENTS)).isEqualTo(new CommitOutcome(List.of(3L), "key-1"));
        assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createLoad(EVENTS, 9), WITH_KEY));
        assertThat(cluster.readRows(EVENTS)).isEmpty();

        TableDefinition truncated = EVENTS.withTruncateVersion(cluster.getNextVersion());
        cluster.setTables(truncated);
        assertFails(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> retryLoad(truncated));
    }

    @Test
    void aPartialWriteIsRefused() {
        registerLoad(LOG_KEY, "first", 1);
        assertFails(SqlState.OBJECT_IN_USE, () -> retryLoad(EVENTS));
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void aWriteWithoutAStoredPartRunsOnce() {
        registerLoad(LOG_KEY, "first", 0);
        assertThat(retryLoad(EVENTS).isDuplicate()).isFalse();
        assertThat(retryLoad(EVENTS).isDuplicate()).isTrue();
        assertThat(cluster.readRows(EVENTS)).hasSize(3);
    }

    @Test
    void theSuccessorOfAReleasedAttemptIsFound() {
        registerLoad(LOG_KEY, "first", 0);
        cluster.log.addLegacyRegistration(
                "disposition:first", new RequestRegistration(new byte[0], MessageCodec.encode("RELEASED")));
        registerLoad("successor:first", "second", 2);
        assertThat(retryLoad(EVENTS).isDuplicate()).isTrue();
    }

    @Test
    void otherStatementsBesideACompleteWriteAreRefused() {
        registerLoad(LOG_KEY, "first", 2);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createLoad(EVENTS, new InputFormat.Csv(), TEXT), WITH_KEY);
            transaction.add(createLoad(COUNTERS, 1), NO_KEY);
            assertFails(SqlState.OBJECT_IN_USE, () -> transaction.commit(0));
        }
        assertThat(readCounters()).isEmpty();
    }

    @Test
    void aVersion1RegistrationIsMatchedByItsParts() {
        String logKey = UNBUCKETED.id() + ":key-1";
        int bucket =
                Math.floorMod(Hashing.murmur3_128().hashUnencodedChars(logKey).asLong(), UNBUCKETED.bucketCount());
        int shard = bucket % FakeCluster.SHARD_COUNT;
        byte[] payload = new RowChanges(Batch.of(LongVector.of(1), LongVector.of(2)), new int[] {bucket}, null)
                .encodeVersion1(UNBUCKETED);
        HashCode digest = Hashing.sha256()
                .newHasher()
                .putInt(shard)
                .putInt(payload.length)
                .putBytes(payload)
                .hash();
        cluster.log.addLegacyRegistration(
                logKey,
                new RequestRegistration(
                        digest.asBytes(), MessageCodec.encode(Map.of("formatVersion", 1, "attemptId", "first"))));
        cluster.log.addLegacyPart(shard, new IdempotentPart(logKey, 0), 1);
        assertThat(gateway.execute(createInsert(UNBUCKETED, null, 1, 2), WITH_KEY)
                        .isDuplicate())
                .isTrue();
        assertFails(
                SqlState.INVALID_PARAMETER_VALUE,
                () -> gateway.execute(createInsert(UNBUCKETED, null, 1, 3), WITH_KEY));
    }

    private CommitOutcome retryLoad(TableDefinition table) {
        return gateway.execute(createLoad(table, new InputFormat.Csv(), TEXT), WITH_KEY);
    }

    /** Registers a load whose two parts have one and two rows. */
    private void registerLoad(String logKey, String attemptId, int storedPartCount) {
        Map<String, Object> layout = Map.of("shards", List.of(0, 1), "rowCounts", List.of(1, 2), "routingHash", 0);
        byte[] context = MessageCodec.encode(
                Map.of("formatVersion", 5, "attemptId", attemptId, "layout", layout, "catalogVersion", 1));
        cluster.log.addLegacyRegistration(
                logKey, new RequestRegistration(Bytes.concat(new byte[32], LOAD_DIGEST), context));
        for (int index = 0; index < storedPartCount; index++) {
            cluster.log.addLegacyPart(index, new IdempotentPart(logKey, index), index + 1L);
        }
    }
}
