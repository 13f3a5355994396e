package com.sonmar.tiering.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.log.LogClient;
import com.sonmar.tiering.TieringFixture;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Imports files that parquet-java wrote. */
class ImporterTest {
    private static final Column ID = new Column(1, "id", DataType.BIGINT, false);
    private static final List<Column> EVENT_COLUMNS = List.of(
            ID,
            new Column(2, "time", DataType.TIMESTAMPTZ, true),
            new Column(3, "channel", DataType.TEXT, true),
            new Column(4, "note", DataType.TEXT, true));
    private static final String EVENT_SCHEMA =
            "optional binary Channel (STRING); optional int64 time (TIMESTAMP(MILLIS,true)); required int32 id;";
    private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;

    private static TieringFixture fixture;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) {
        fixture = new TieringFixture(clusterDirectory, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    @ParameterizedTest
    @CsvSource({
        "UNCOMPRESSED, PARQUET_1_0",
        "SNAPPY, PARQUET_1_0",
        "GZIP, PARQUET_2_0",
        "ZSTD, PARQUET_2_0",
        "LZ4_RAW, PARQUET_1_0"
    })
    void readsCodecsAndPageVersions(CompressionCodecName codec, WriterVersion version) throws IOException {
        TableDefinition table = fixture.createTable(EVENT_COLUMNS, List.of(), 1);
        writeFile("a.parquet", EVENT_SCHEMA, createEvents(0, 30_000), codec, version);

        assertThat(importDirectory(table)).isEqualTo(new ImportResult(1, 30_000, 0));

        assertThat(fixture.readRows(fixture.readHead(table), List.of(0, 1, 2, 3, HiddenColumn.OFFSET.getIndex())))
                .isEqualTo(LongStream.range(0, 30_000)
                        .mapToObj(id -> Arrays.<Object>asList(
                                id, id * 1000, id % 7 == 0 ? null : ByteString.ofUtf8("c" + id % 3), null, null))
                        .toList());
    }

    @Test
    void rerunLoadsOnlyNewContentAndCompactionKeepsRowIdentities() throws IOException {
        TableDefinition table = fixture.createTable(EVENT_COLUMNS, List.of(), 1);
        writeFile("a.parquet", EVENT_SCHEMA, createEvents(0, 10));
        Files.writeString(directory.resolve("_SUCCESS"), "");
        Files.writeString(directory.resolve("README.txt"), "text");
        importDirectory(table);
        Files.move(directory.resolve("a.parquet"), directory.resolve("renamed.parquet"));
        writeFile("b.parquet", EVENT_SCHEMA, createEvents(10, 30));

        assertThat(importDirectory(table)).isEqualTo(new ImportResult(1, 20, 1));
        assertThat(fixture.log.runCutRound().join().barrierVersion())
                .isEqualTo(fixture.metadata.getCatalogStore().readLatest().getVersion());

        List<Integer> columns = List.of(0, HiddenColumn.ROW_IDENTITY.getIndex());
        List<List<Object>> rows = fixture.readRows(fixture.readHead(table), columns);
        assertThat(rows)
                .map(row -> (Long) row.getLast())
                .hasSize(30)
                .doesNotHaveDuplicates()
                .allMatch(identity -> identity < 0);

        fixture.maintenance.compact(table.id());

        assertThat(fixture.listFiles(fixture.readHead(table))).hasSize(1);
        assertThat(fixture.readRows(fixture.readHead(table), columns)).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(importDirectory(table)).isEqualTo(new ImportResult(0, 0, 2));
    }

    @Test
    void keyedTableRejectsDuplicateKeysAndImportsAfterWrites() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(0), null);
        writeIds("a.parquet", 1, 2, 3);
        writeIds("b.parquet", 4, 3);
        assertThatThrownBy(() -> importDirectory(table))
                .hasMessageContainingAll("b.parquet, row 2", "(id)=(3)", "a.parquet, row 3");
        assertThat(fixture.readHead(table).archive()).isNull();

        Files.delete(directory.resolve("b.parquet"));
        importDirectory(table);
        writeIds("c.parquet", 2);
        assertThatThrownBy(() -> importDirectory(table))
                .hasMessageContainingAll("c.parquet, row 1", "an earlier import");

        Files.delete(directory.resolve("c.parquet"));
        writeIds("d.parquet", 9);
        fixture.appendChanges(table, Batch.of(LongVector.of(2)), new boolean[] {true});
        assertThatThrownBy(() -> importDirectory(table)).hasMessageContaining("only before its first logged write");

        fixture.tierTable(table);
        assertThatThrownBy(() -> importDirectory(table)).hasMessageContaining("only before its first logged write");
        assertThat(fixture.readRows(fixture.readHead(table), List.of(0)))
                .map(List::getFirst)
                .containsExactlyInAnyOrder(1L, 3L);
    }

    @Test
    void keyedImportIsRefusedAfterAWriteBetweenItsCheckAndItsCommit() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(0), null);
        writeIds("a.parquet", 1, 2);
        LogClient log =
                fixture.interceptCalls("commit", _ -> fixture.appendChanges(table, Batch.of(LongVector.of(2)), null));

        assertThatThrownBy(() -> importDirectory(table, log))
                .hasMessageContaining("only before its first logged write");

        assertThat(fixture.readHead(table).archive()).isNull();
    }

    @Test
    void keyedImportCommitsOnceAfterAnotherWriterHasAbortedItsChange() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(0), null);
        writeIds("a.parquet", 1, 2);
        AtomicInteger commitCount = new AtomicInteger();

        importDirectory(table, fixture.interceptCalls("commit", _ -> {
            if (commitCount.incrementAndGet() == 1) {
                fixture.metadata.getCatalogStore().addContentVersion();
            }
        }));

        assertThat(commitCount).hasValue(2);
        assertThat(fixture.readRows(fixture.readHead(table), List.of(0))).hasSize(2);
    }

    static Stream<Arguments> listLosslessValues() {
        UUID uuid = new UUID(1, -2);
        return Stream.of(
                Arguments.of("int64 v (TIMESTAMP(NANOS,false))", -5000L, DataType.TIMESTAMP, -5L),
                Arguments.of(
                        "int96 v",
                        new NanoTime(JULIAN_DAY_OF_EPOCH + 1, 7000),
                        DataType.TIMESTAMPTZ,
                        Interval.MICROS_PER_DAY + 7),
                Arguments.of("int32 v (DATE)", -1, DataType.DATE, -1L),
                Arguments.of("int32 v (INTEGER(32,false))", -1, DataType.BIGINT, 4_294_967_295L),
                Arguments.of("int32 v (DECIMAL(5,1))", -123, DataType.ofNumeric(12, 2), -1230L),
                Arguments.of(
                        "fixed_len_byte_array(2) v (DECIMAL(4,2))",
                        new byte[] {-1, -2},
                        DataType.ofNumeric(12, 2),
                        -2L),
                Arguments.of("int64 v", 5L, DataType.ofNumeric(30, 2), new BigDecimal("5.00")),
                Arguments.of("double v", 19.99, DataType.ofNumeric(12, 2), 1999L),
                Arguments.of("double v", 3.0, DataType.INTEGER, 3L),
                Arguments.of("float v", 0.5f, DataType.DOUBLE, 0.5),
                Arguments.of("int32 v (TIME(MILLIS,false))", 1500, DataType.TIME, 1_500_000L),
                Arguments.of("binary v (STRING)", "1.50", DataType.ofNumeric(12, 1), 15L),
                Arguments.of(
                        "binary v (JSON)",
                        "{\"b\":1,\"a\":2}",
                        DataType.JSONB,
                        ByteString.ofUtf8("{\"a\": 2, \"b\": 1}")),
                Arguments.of(
                        "binary v (STRING)",
                        uuid.toString(),
                        DataType.UUID,
                        new ByteString(
                                ByteBuffer.allocate(16).putLong(1).putLong(-2).array())));
    }

    @ParameterizedTest
    @MethodSource("listLosslessValues")
    void convertsWithoutLoss(String field, Object value, DataType type, Object expected) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, new Column(2, "v", type, true)), List.of(), null);
        writeFile(
                "a.parquet",
                "required int64 id; optional " + field + ";",
                List.of(Arrays.asList(1L, null), List.of(2L, value)));

        importDirectory(table);

        assertThat(fixture.readRows(fixture.readHead(table), List.of(1)))
                .map(List::getFirst)
                .containsExactly(null, expected);
    }

    static Stream<Arguments> listInvalidValues() {
        return Stream.of(
                Arguments.of("int64 v", 40_000L, DataType.SMALLINT, "row 1, column \"v\": value \"40000\""),
                Arguments.of(
                        "int32 v (DECIMAL(5,3))",
                        1234,
                        DataType.ofNumeric(12, 2),
                        "row 1, column \"v\": value \"1.234\""),
                Arguments.of("double v", Double.NaN, DataType.ofNumeric(12, 2), "value \"NaN\""),
                Arguments.of("double v", 0.1, DataType.REAL, "value \"0.1\""),
                Arguments.of("int64 v (TIME(NANOS,false))", 1L, DataType.TIME, "0.000000001 seconds since midnight"),
                Arguments.of("int32 v (TIME(MILLIS,false))", -1, DataType.TIME, "-0.001 seconds since midnight"),
                Arguments.of("binary v (STRING)", "1.55", DataType.ofNumeric(12, 1), "value \"1.55\""),
                Arguments.of(
                        "binary v (STRING)",
                        "{1,1.55}",
                        DataType.ofArray(DataType.ofNumeric(12, 1)),
                        "value \"{1,1.55}\""),
                Arguments.of("binary v (STRING)", "00:00:00.0000001", DataType.INTERVAL, "value \"00:00:00.0000001\""),
                Arguments.of(
                        "int64 v (TIMESTAMP(NANOS,true))",
                        1L,
                        DataType.TIMESTAMPTZ,
                        "value \"0.000000001 seconds since 1970\""),
                Arguments.of("binary v (STRING)", "abcd", DataType.ofVarchar(3), "value \"abcd\""),
                Arguments.of("int64 v", null, DataType.BIGINT, "row 1, column \"v\": null value"),
                Arguments.of("int64 v", 1L, DataType.TIMESTAMPTZ, "has Parquet type integer"),
                Arguments.of("int64 other", 1L, DataType.BIGINT, "column \"other\" does not exist"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidValues")
    void rejectsInvalidValueAndCommitsNothing(String field, Object value, DataType type, String message)
            throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, new Column(2, "v", type, false)), List.of(), null);
        writeFile("a.parquet", "required int64 id; optional " + field + ";", List.of(Arrays.asList(1L, value)));

        assertThatThrownBy(() -> importDirectory(table))
                .isInstanceOf(SonmarException.class)
                .hasMessageContainingAll("a.parquet", message);
        assertThat(fixture.readHead(table).archive()).isNull();
    }

    @Test
    void takesMissingColumnsFromPartitionDirectories() throws IOException {
        TableDefinition table = fixture.createTable(EVENT_COLUMNS, List.of(), 1);
        for (String partition : List.of("channel=a%2Fb+c", "channel=web", "channel=__HIVE_DEFAULT_PARTITION__")) {
            Files.createDirectory(directory.resolve(partition));
            writeIds(partition + "/part-0.parquet", 1);
        }

        importDirectory(table);

        assertThat(fixture.readRows(fixture.readHead(table), List.of(2)))
                .map(List::getFirst)
                .containsExactlyInAnyOrder(ByteString.ofUtf8("a/b+c"), ByteString.ofUtf8("web"), null);
    }

    @ParameterizedTest
    @CsvSource({
        "sales region, sales%20region=west, west",
        "sales region, Sales Region=west, west",
        "a=b, a%3Db=c%3Dd, c=d",
        "région, r%C3%A9gion=%C3%A9, é",
        "100%, 100%=west, west",
        "region, region=NULL, NULL"
    })
    void decodesPartitionNamesAndValues(String column, String partition, String expected) throws IOException {
        TableDefinition table =
                fixture.createTable(List.of(ID, new Column(2, column, DataType.TEXT, true)), List.of(), null);
        writeIds(partition + "/a.parquet", 1);

        importDirectory(table);

        assertThat(fixture.readRows(fixture.readHead(table), List.of(1)))
                .containsExactly(List.of(ByteString.ofUtf8(expected)));
    }

    @Test
    void partitionDirectorySetsOnlyTheColumnOfItsLetterCase() throws IOException {
        TableDefinition table = fixture.createTable(
                List.of(ID, new Column(2, "v", DataType.BIGINT, true), new Column(3, "V", DataType.BIGINT, true)),
                List.of(),
                null);
        writeIds("V=7/a.parquet", 1);

        importDirectory(table);

        assertThat(fixture.readRows(fixture.readHead(table), List.of(1, 2))).containsExactly(Arrays.asList(null, 7L));
    }

    @Test
    void nullPartitionOfOtherWritersIsAmbiguousOnlyForText() throws IOException {
        TableDefinition textTable =
                fixture.createTable(List.of(ID, new Column(2, "v", DataType.TEXT, true)), List.of(), null);
        TableDefinition dateTable =
                fixture.createTable(List.of(ID, new Column(2, "v", DataType.DATE, true)), List.of(), null);
        ParquetFileWriter writer = new ParquetFileWriter(List.of(ID));
        writer.writeRowGroup(Batch.of(LongVector.of(1)));
        Path partition = Files.createDirectory(directory.resolve("v=NULL"));
        Files.write(partition.resolve("a.parquet"), writer.finishFile());

        assertThatThrownBy(() -> importDirectory(textTable))
                .hasMessageContainingAll("a.parquet", "column \"v\"", "ambiguous", "%4EULL");
        importDirectory(dateTable);
        Files.move(partition, directory.resolve("v=%4EULL"));
        importDirectory(textTable);

        assertThat(fixture.readRows(fixture.readHead(dateTable), List.of(0, 1)))
                .containsExactly(Arrays.asList(1L, null));
        assertThat(fixture.readRows(fixture.readHead(textTable), List.of(1)))
                .containsExactly(List.of(ByteString.ofUtf8("NULL")));
    }

    @ParameterizedTest
    @CsvSource({
        "_delta_log/00000000000000000000.json, Delta Lake",
        ".hoodie/hoodie.properties, Hudi",
        "metadata/v2.metadata.json, Iceberg",
        "metadata/00001-0b0c9d1e-7a52-4a3e-9c1f-5d1e6f7a8b9c.gz.metadata.json, Iceberg",
        "schema/schema-0, Paimon",
        "_spark_metadata/0, Spark Structured Streaming"
    })
    void rejectsFilesOfTableFormats(String metadataFile, String format) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        writeIds("sales/data/a.parquet", 1);
        Path metadataPath = directory.resolve("sales").resolve(metadataFile);
        Files.createDirectories(metadataPath.getParent());
        Files.createFile(metadataPath);
        Files.createSymbolicLink(directory.resolve(".link"), directory.resolve("sales/data"));

        for (String path : List.of("", "sales", "sales/data", "sales/data/a.parquet", ".link")) {
            assertThatThrownBy(() -> importPath(table, directory.resolve(path)), "path %s", path)
                    .hasMessageContainingAll("sales", format);
        }
        assertThat(fixture.readHead(table).archive()).isNull();
    }

    @Test
    void acceptsMetadataDirectoryOfNoTableFormat() throws IOException {
        writeIds("a.parquet", 1);
        Files.createFile(Files.createDirectory(directory.resolve("metadata")).resolve("export.metadata.json"));

        assertThat(importDirectory(fixture.createTable(List.of(ID), List.of(), null)))
                .isEqualTo(new ImportResult(1, 1, 0));
    }

    @ParameterizedTest
    @CsvSource({"PARQUET_1_0, false", "PARQUET_1_0, true", "PARQUET_2_0, false"})
    void rejectsPageWithWrongChecksum(WriterVersion version, boolean hasDictionary) throws IOException {
        TableDefinition table = fixture.createTable(EVENT_COLUMNS, List.of(), 1);
        Path file = directory.resolve("a.parquet");
        ParquetFiles.writeFile(
                file,
                "required int64 id; required binary note (STRING);",
                Collections.nCopies(100, List.of(1L, "original")),
                writer -> writer.withWriterVersion(version).withDictionaryEncoding(hasDictionary));
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("original", "modified"), ISO_8859_1);

        assertThatThrownBy(() -> importDirectory(table))
                .hasMessageContainingAll("a.parquet", "column \"note\"", "checksum");
        assertThat(fixture.readHead(table).archive()).isNull();
    }

    /** Day -353914 is 1001-01-01 in the Julian calendar. {@code expected} is what Spark reads. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DATE   | version=3.5.0 legacyDateTime=                       | 1001-01-01T00:00:00Z
            DATE   | version=2.4.8                                       | 1001-01-01T00:00:00Z
            DATE   | version=3.5.0 legacyINT96= timeZone=UTC             | 1001-01-07T00:00:00Z
            DATE   | writer.date.proleptic=false                         | 1001-01-01T00:00:00Z
            MICROS | version=3.5.0 legacyDateTime= timeZone=UTC          | 1001-01-01T00:00:00Z
            MICROS | version=3.5.0 legacyDateTime= timeZone=Europe/Paris | 1001-01-01T00:50:39Z
            MICROS | version=3.5.0 legacyDateTime= timeZone=Asia/Manila  | 1001-01-01T23:56:00Z
            MICROS | version=3.5.0 legacyDateTime= timeZone=Asia/Almaty  | 1001-01-01T00:52:12Z
            MICROS | version=3.5.0 legacyDateTime= timeZone=Europe/Oslo  | 1001-01-01T00:06:32Z
            MICROS | version=3.2.1 legacyDateTime= timeZone=Europe/Oslo  |
            MICROS | version=3.5.0 legacyDateTime= timeZone=+08:00       | 1001-01-01T00:00:00Z
            MICROS | version=3.5.0 legacyDateTime= timeZone=PST          |
            LOCAL  | version=3.5.0 legacyDateTime= timeZone=UTC          | 1001-01-07T00:00:00Z
            INT96  | version=3.5.0 legacyINT96= timeZone=UTC             | 1001-01-01T00:00:00Z
            INT96  | version=3.5.0 legacyDateTime= timeZone=UTC          | 1001-01-07T00:00:00Z
            INT96  | version=3.0.1                                       |
            MICROS | version=3.1.0 legacyDateTime=                       |
            """)
    void convertsFromLegacyCalendar(String encoding, String properties, Instant expected) throws IOException {
        int day = -353_914;
        boolean isDate = encoding.equals("DATE");
        TableDefinition table = fixture.createTable(
                List.of(ID, new Column(2, "v", isDate ? DataType.DATE : DataType.TIMESTAMPTZ, true)), List.of(), null);
        Map.Entry<String, Object> field = switch (encoding) {
            case "DATE" -> Map.entry("int32 v (DATE)", day);
            case "INT96" -> Map.entry("int96 v", new NanoTime(JULIAN_DAY_OF_EPOCH + day, 0));
            default ->
                Map.entry(
                        "int64 v (TIMESTAMP(MICROS," + encoding.equals("MICROS") + "))", day * Interval.MICROS_PER_DAY);
        };
        Map<String, String> footer = Splitter.on(' ')
                .withKeyValueSeparator('=')
                .split(properties.replaceAll("version|legacy|timeZone", "org.apache.spark.$0"));
        ParquetFiles.writeFile(
                directory.resolve("a.parquet"),
                "required int64 id; required " + field.getKey() + ";",
                List.of(List.of(1L, field.getValue())),
                writer -> writer.withExtraMetaData(footer));

        if (expected == null) {
            assertThatThrownBy(() -> importDirectory(table))
                    .hasMessageContainingAll("row 1, column \"v\"", "org.apache.spark.timeZone");
        } else {
            importDirectory(table);
            long micros = expected.getEpochSecond() * 1_000_000;
            assertThat(fixture.readRows(fixture.readHead(table), List.of(1)))
                    .containsExactly(List.of(isDate ? micros / Interval.MICROS_PER_DAY : micros));
        }
    }

    @Test
    void rejectsTruncatedFile() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Files.writeString(directory.resolve("a.parquet"), "PAR1 and then nothing more");

        assertThatThrownBy(() -> importDirectory(table)).hasMessageContaining("a.parquet is not a Parquet file");
    }

    private ImportResult importDirectory(TableDefinition table) {
        return importPath(table, directory);
    }

    private void importDirectory(TableDefinition table, LogClient log) {
        new Importer(fixture.metadata, log, fixture.store, _ -> {})
                .importFiles(table.name(), List.of(directory), ChangedFilePolicy.REFUSE);
    }

    private static ImportResult importPath(TableDefinition table, Path path) {
        return new Importer(fixture.metadata, fixture.log, fixture.store, line -> {})
                .importFiles(table.name(), List.of(path), ChangedFilePolicy.REFUSE);
    }

    private static List<List<Object>> createEvents(int firstId, int endId) {
        return IntStream.range(firstId, endId)
                .mapToObj(id -> Arrays.<Object>asList(id % 7 == 0 ? null : "c" + id % 3, (long) id, id))
                .toList();
    }

    private void writeIds(String name, long... ids) throws IOException {
        writeFile(
                name,
                "required int64 id;",
                Arrays.stream(ids).mapToObj(id -> List.<Object>of(id)).toList());
    }

    private void writeFile(String name, String fields, List<List<Object>> rows) throws IOException {
        writeFile(name, fields, rows, CompressionCodecName.UNCOMPRESSED, WriterVersion.PARQUET_1_0);
    }

    private void writeFile(
            String name, String fields, List<List<Object>> rows, CompressionCodecName codec, WriterVersion version)
            throws IOException {
        ParquetFiles.writeFile(
                directory.resolve(name),
                fields,
                rows,
                writer -> writer.withCompressionCodec(codec).withWriterVersion(version));
    }
}
