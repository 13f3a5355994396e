package com.sonmar.tiering.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.format.BsonType;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files that parquet-java cannot write. Each has one 32-bit integer column with the value 7. */
class ParquetVariantTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final String PLAIN_PAGE = "07000000";
    private static final TableDefinition TABLE = new TableDefinition(
            1, "numbers", List.of(new Column(1, "id", DataType.BIGINT, false)), List.of(), 1, List.of(), null);

    @TempDir
    private Path directory;

    /** The first page is a bare block of four literals. The second has Hadoop's two lengths before it. */
    @ParameterizedTest
    @ValueSource(strings = {"4007000000", "00000004000000054007000000"})
    void readsLz4WithAndWithoutAFrame(String page) throws IOException {
        assertThat(readValues(createFile(null, CompressionCodec.LZ4, Encoding.PLAIN, page)))
                .containsExactly(7L);
    }

    @Test
    void ignoresAnUnknownLogicalType() throws IOException {
        // The union's field 13, BSON, becomes field 9, which no type has.
        byte[] file = replaceBytes(createAnnotatedFile(LogicalType.BSON(new BsonType())), "dc0000", "9c0000");

        assertThat(readValues(file)).containsExactly(7L);
    }

    @Test
    void ignoresALogicalTypeThatDoesNotApplyToThePhysicalType() throws IOException {
        assertThat(readValues(createAnnotatedFile(LogicalType.UUID(new UUIDType()))))
                .containsExactly(7L);
        assertThat(readValues(createAnnotatedFile(LogicalType.BSON(new BsonType()))))
                .containsExactly(7L);
    }

    @Test
    void refusesAnApplicableLogicalTypeWithoutAConversion() throws IOException {
        byte[] file = createAnnotatedFile(LogicalType.TIME(new TimeType(true, TimeUnit.MILLIS(new MilliSeconds()))));

        assertThatThrownBy(() -> readValues(file)).hasMessageContaining("cannot be converted to bigint");
    }

    @Test
    void namesAnUnknownEncoding() throws IOException {
        byte[] file = createFile(null, CompressionCodec.UNCOMPRESSED, Encoding.BYTE_STREAM_SPLIT, PLAIN_PAGE);
        // The encoding 9 becomes 42, in the page header and in the footer's list.
        byte[] changed = replaceBytes(replaceBytes(file, "15121506", "15541506"), "191512", "191554");

        assertThatThrownBy(() -> readValues(changed))
                .hasMessageContainingAll("column \"id\"", "encoding with the number 42");
    }

    private List<Object> readValues(byte[] bytes) throws IOException {
        SourceFile file = new SourceFile(Files.write(directory.resolve("a.parquet"), bytes), TABLE);
        List<Object> values = new ArrayList<>();
        file.readRowGroup(
                file.getRowGroups().getFirst(),
                List.of(0),
                (batch, _) -> values.add(batch.getColumn(0).getObject(0)));
        return values;
    }

    private static byte[] replaceBytes(byte[] bytes, String oldHex, String newHex) {
        String text = HEX.formatHex(bytes);
        assertThat(text).containsOnlyOnce(oldHex);
        return HEX.parseHex(text.replace(oldHex, newHex));
    }

    private static byte[] createAnnotatedFile(LogicalType type) throws IOException {
        return createFile(type, CompressionCodec.UNCOMPRESSED, Encoding.PLAIN, PLAIN_PAGE);
    }

    private static byte[] createFile(
            @Nullable LogicalType type, CompressionCodec codec, Encoding encoding, String pageHex) throws IOException {
        byte[] page = HEX.parseHex(pageHex);
        ByteArrayOutputStream chunk = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, Integer.BYTES, page.length)
                        .setData_page_header(new DataPageHeader(1, encoding, Encoding.RLE, Encoding.RLE)),
                chunk);
        chunk.write(page);
        ColumnMetaData column = new ColumnMetaData(
                Type.INT32, List.of(encoding), List.of("id"), codec, 1, chunk.size(), chunk.size(), MAGIC.length);
        List<SchemaElement> schema = List.of(
                new SchemaElement("root").setNum_children(1),
                new SchemaElement("id")
                        .setType(Type.INT32)
                        .setRepetition_type(FieldRepetitionType.REQUIRED)
                        .setLogicalType(type));
        RowGroup rowGroup = new RowGroup(List.of(new ColumnChunk(0).setMeta_data(column)), chunk.size(), 1);
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, schema, 1, List.of(rowGroup)), footer);
        return Bytes.concat(
                MAGIC,
                chunk.toByteArray(),
                footer.toByteArray(),
                Ints.toByteArray(Integer.reverseBytes(footer.size())),
                MAGIC);
    }
}
