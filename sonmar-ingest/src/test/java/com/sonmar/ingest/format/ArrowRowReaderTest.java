package com.sonmar.ingest.format;

import static com.sonmar.ingest.format.ReaderFixture.assertRefused;
import static com.sonmar.ingest.format.ReaderFixture.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeStampNanoTZVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ViewVarCharVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ArrowRowReaderTest {
    private static final InputFormat ARROW = new InputFormat.ArrowStream();

    private final BufferAllocator allocator = new RootAllocator();
    private final DictionaryProvider.MapDictionaryProvider dictionaries =
            new DictionaryProvider.MapDictionaryProvider();

    @AfterEach
    void closeAllocator() {
        dictionaries.close();
        allocator.close();
    }

    @Test
    void readsDictionariesAndConvertsLosslessly() throws IOException {
        DictionaryEncoding encoding = new DictionaryEncoding(1, false, new ArrowType.Int(32, true));
        VarCharVector words = new VarCharVector("words", allocator);
        words.setSafe(0, "web".getBytes(StandardCharsets.UTF_8));
        words.setSafe(1, "café".getBytes(StandardCharsets.UTF_8));
        words.setValueCount(2);
        dictionaries.put(new Dictionary(words, encoding));
        IntVector names = new IntVector("Name", new FieldType(true, encoding.getIndexType(), encoding), allocator);
        names.setSafe(0, 1);
        DecimalVector amounts = new DecimalVector("amount", allocator, 38, 2);
        amounts.setSafe(1, new BigDecimal("-12.34"));
        ViewVarCharVector details = new ViewVarCharVector("details", allocator);
        details.setSafe(0, "[1,2]".getBytes(StandardCharsets.UTF_8));
        details.setSafe(1, "\"longer than twelve\"".getBytes(StandardCharsets.UTF_8));
        String first = "id=7 name=café at=1970-01-01 00:00:00.000002+00 details=[1, 2]";
        String second = "amount=-12.34 details=\"longer than twelve\"";
        assertThat(readRows(ARROW, writeTwoBatches(createIds(7), names, amounts, createTimes(2000), details)))
                .containsExactly(first, second, first, second);
        assertThat(readRows(ARROW, writeTwoBatches(createAmounts(0.1)))).startsWith("amount=0.10");
    }

    @Test
    void refusesLossyConversions() throws IOException {
        assertRefused(ARROW, writeTwoBatches(createIds(1L << 31)), SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
                .hasMessageContainingAll("row 1", "\"id\"", "2147483648");
        assertRefused(ARROW, writeTwoBatches(createTimes(2001)), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
        assertRefused(ARROW, writeTwoBatches(createAmounts(0.125)), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
        assertRefused(ARROW, writeTwoBatches(new BigIntVector("at", allocator)), SqlState.DATATYPE_MISMATCH);
        assertRefused(ARROW, writeTwoBatches(new BigIntVector("other", allocator)), SqlState.UNDEFINED_COLUMN);
    }

    @Test
    void convertsBetweenLargeIntegersAndFloatsOnlyExactly() throws IOException {
        assertThat(readFirstValue(DataType.BIGINT, createAmounts(0x1p62))).isEqualTo(1L << 62);
        assertThat(readFirstValue(DataType.DOUBLE, createIds(1L << 62))).isEqualTo(0x1p62);
        assertThatThrownBy(() -> readFirstValue(DataType.DOUBLE, createIds(1_234_567_890_123_456_800L)))
                .hasMessageContaining("1234567890123456800");
    }

    @Test
    void readsTimesAndDurations() throws IOException {
        TimeMilliVector times = new TimeMilliVector("v", allocator);
        times.setSafe(0, 1500);
        assertThat(readFirstValue(DataType.TIME, times)).isEqualTo(1_500_000L);
        assertThat(readFirstValue(DataType.INTERVAL, createDurations(-2000))).isEqualTo(new Interval(0, 0, -2));
        assertThatThrownBy(() -> readFirstValue(DataType.INTERVAL, createDurations(1)))
                .hasMessageContainingAll("row 1", "not exact");
        VarCharVector texts = new VarCharVector("v", allocator);
        texts.setSafe(0, "1 mon".getBytes(StandardCharsets.UTF_8));
        assertThat(readFirstValue(DataType.INTERVAL, texts)).isEqualTo(new Interval(1, 0, 0));
    }

    @Test
    void readsListsWithoutLoss() throws IOException {
        assertThat(readFirstValue(DataType.ofArray(DataType.INTEGER), createLists(7)))
                .isEqualTo(Arrays.asList(7L, null, 1L));
        assertThat(readFirstValue(DataType.ofArray(DataType.ofNumeric(5, 2)), createLists(7)))
                .isEqualTo(Arrays.asList(700L, null, 100L));
        assertThatThrownBy(() -> readFirstValue(DataType.ofArray(DataType.SMALLINT), createLists(40_000)))
                .hasMessageContainingAll("row 1", "\"v\"", "40000");
        assertThatThrownBy(() -> readFirstValue(DataType.ofArray(DataType.DATE), createLists(7)))
                .hasMessageContaining("type date[], to which Arrow type List<Int(64, true)>");
    }

    @Test
    void refusesAnAmbiguousElementOfAList() {
        ListVector lists = ListVector.empty("v", allocator);
        lists.<VarCharVector>addOrGetVector(FieldType.nullable(ArrowType.Utf8.INSTANCE))
                .getVector()
                .setSafe(0, "10:00:00+02".getBytes(StandardCharsets.UTF_8));
        lists.startNewValue(0);
        lists.endValue(0, 1);

        assertThatThrownBy(() -> readFirstValue(DataType.ofArray(DataType.TIME), lists))
                .hasMessageContainingAll("row 1", "would lose its offset");
    }

    private FieldVector createDurations(long firstNanos) {
        DurationVector durations =
                new DurationVector("v", FieldType.nullable(new ArrowType.Duration(TimeUnit.NANOSECOND)), allocator);
        durations.setSafe(0, firstNanos);
        return durations;
    }

    private FieldVector createLists(long firstElement) {
        ListVector lists = ListVector.empty("v", allocator);
        BigIntVector elements = lists.<BigIntVector>addOrGetVector(FieldType.nullable(new ArrowType.Int(64, true)))
                .getVector();
        lists.startNewValue(0);
        elements.setSafe(0, firstElement);
        elements.setSafe(2, 1);
        lists.endValue(0, 3);
        return lists;
    }

    @Test
    void refusesTruncatedConcatenatedAndForeignInput() throws IOException {
        byte[] stream = writeTwoBatches(createIds(7));
        for (int missingBytes : new int[] {6, 12, 40}) {
            assertRefused(
                    ARROW, Arrays.copyOf(stream, stream.length - missingBytes), SqlState.INVALID_BINARY_REPRESENTATION);
        }
        assertRefused(
                ARROW,
                ByteBuffer.allocate(2 * stream.length).put(stream).put(stream).array(),
                SqlState.INVALID_BINARY_REPRESENTATION);
        assertRefused(ARROW, "id,name\n1,a\n", SqlState.INVALID_BINARY_REPRESENTATION);
    }

    private @Nullable Object readFirstValue(DataType columnType, FieldVector vector) throws IOException {
        TableDefinition table = new TableDefinition(
                1,
                "numbers",
                List.of(new Column(1, vector.getName(), columnType, true)),
                List.of(),
                1,
                List.of(),
                null);
        try (RowReader reader =
                RowReader.open(ARROW, new ByteArrayInputStream(writeTwoBatches(vector)), table, "UTC", _ -> {})) {
            return Objects.requireNonNull(reader.readNext()).rows().getColumn(0).getObject(0);
        }
    }

    private FieldVector createIds(long first) {
        BigIntVector ids = new BigIntVector("id", allocator);
        ids.setSafe(0, first);
        return ids;
    }

    private FieldVector createAmounts(double first) {
        Float8Vector amounts = new Float8Vector("amount", allocator);
        amounts.setSafe(0, first);
        return amounts;
    }

    private FieldVector createTimes(long firstNanos) {
        TimeStampNanoTZVector times = new TimeStampNanoTZVector("at", allocator, "UTC");
        times.setSafe(0, firstNanos);
        return times;
    }

    /** Returns a stream that has the vectors' first two rows twice, and closes the vectors. */
    private byte[] writeTwoBatches(FieldVector... vectors) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (VectorSchemaRoot root = VectorSchemaRoot.of(vectors);
                ArrowStreamWriter writer = new ArrowStreamWriter(root, dictionaries, output)) {
            root.setRowCount(2);
            writer.writeBatch();
            writer.writeBatch();
        }
        return output.toByteArray();
    }

    /** The stream ends after the length of its first message. */
    @Test
    void reservesASchemaBeforeItIsRead() throws IOException {
        int schemaBytes = 8 << 20;
        byte[] prefix = ByteBuffer.allocate(2 * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(-1)
                .putInt(schemaBytes)
                .array();
        AtomicLong reservedBytes = new AtomicLong();
        try (RowReader reader = RowReader.open(
                ARROW, new ByteArrayInputStream(prefix), ReaderFixture.TABLE, "UTC", reservedBytes::addAndGet)) {
            assertThatThrownBy(reader::readNext).hasMessageContaining("truncated");
        }
        assertThat(reservedBytes).hasValueGreaterThan(schemaBytes);
    }
}
