package com.sonmar.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RecordTruncatorTest {
    private static final long PRODUCER_ID = 77;
    private static final SimpleRecord SMALL = new SimpleRecord(5, new byte[] {1}, new byte[] {2, 3});

    private final RecordTruncator truncator = new RecordTruncator();

    @ParameterizedTest
    @EnumSource
    void keepsEveryOtherRecordAndEachBatchHeader(CompressionType type) {
        SimpleRecord oversized = new SimpleRecord(9, new byte[] {4}, new byte[RecordTruncator.MAX_RECORD_BYTES]);
        List<MemoryRecords> batches = List.of(
                createBatch(type, 10, SMALL),
                createBatch(type, 11, SMALL, oversized, SMALL),
                createBatch(type, 14, SMALL));
        ByteBuffer fetched = ByteBuffer.allocate(
                batches.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
        batches.forEach(batch -> fetched.put(batch.buffer()));

        MemoryRecords result = truncator.truncateRecords(MemoryRecords.readableRecords(fetched.flip()));

        assertThat(result.batches())
                .allMatch(batch -> batch.isValid() && batch.isTransactional() && batch.producerId() == PRODUCER_ID)
                .map(MutableRecordBatch::lastOffset)
                .containsExactly(10L, 13L, 14L);
        List<Record> records = Lists.newArrayList(result.records());
        assertThat(records).map(Record::offset).containsExactly(10L, 11L, 12L, 13L, 14L);
        Record truncated = records.remove(2);
        assertThat(truncated.timestamp()).isEqualTo(oversized.timestamp());
        assertThat(truncated.key()).isEqualTo(oversized.key());
        assertThat(truncated.valueSize()).isEqualTo(RecordTruncator.MAX_VALUE_BYTES + 1);
        assertThat(records).map(SimpleRecord::new).containsOnly(SMALL);
        assertThat(truncator.truncateRecords(result)).isSameAs(result);
    }

    @ParameterizedTest
    @EnumSource
    void removesOnlyLargeHeaders(CompressionType type) {
        Header[] emptyHeaders =
                Collections.nCopies(1000, new RecordHeader("", null)).toArray(Header[]::new);
        Header[] longHeaders = {new RecordHeader("trace", new byte[100_000])};
        SimpleRecord traced =
                new SimpleRecord(6, null, new byte[] {4}, new Header[] {new RecordHeader("trace", new byte[100])});

        MemoryRecords result = truncator.truncateRecords(createBatch(
                type,
                10,
                new SimpleRecord(SMALL.timestamp(), SMALL.key(), SMALL.value(), emptyHeaders),
                traced,
                new SimpleRecord(7, (byte[]) null, null, longHeaders)));

        assertThat(result.batches()).allMatch(MutableRecordBatch::isValid);
        assertThat(result.records()).map(Record::offset).containsExactly(10L, 11L, 12L);
        assertThat(result.records())
                .map(SimpleRecord::new)
                .containsExactly(SMALL, traced, new SimpleRecord(7, (byte[]) null, null));
    }

    @ParameterizedTest
    @CsvSource({"0, GZIP", "0, LZ4", "1, SNAPPY", "1, LZ4"})
    void truncatesRecordsInCompressedBatchesOfOldFormats(byte magic, CompressionType type) {
        SimpleRecord oversized = new SimpleRecord(9, null, new byte[RecordTruncator.MAX_RECORD_BYTES]);
        MemoryRecords legacy = MemoryRecords.withRecords(
                magic, 10, Compression.of(type).build(), TimestampType.CREATE_TIME, SMALL, oversized, SMALL);
        SimpleRecord expected =
                new SimpleRecord(magic == 0 ? RecordBatch.NO_TIMESTAMP : SMALL.timestamp(), SMALL.key(), SMALL.value());

        List<Record> records =
                Lists.newArrayList(truncator.truncateRecords(legacy).records());

        assertThat(records).map(Record::offset).containsExactly(10L, 11L, 12L);
        Record truncated = records.remove(1);
        assertThat(truncated.valueSize()).isEqualTo(RecordTruncator.MAX_VALUE_BYTES + 1);
        assertThat(truncated.headers()).hasSize(1);
        assertThat(records).map(SimpleRecord::new).containsOnly(expected);
    }

    private static MemoryRecords createBatch(CompressionType type, long baseOffset, SimpleRecord... records) {
        return MemoryRecords.withTransactionalRecords(
                baseOffset, Compression.of(type).build(), PRODUCER_ID, (short) 0, 0, 0, records);
    }
}
