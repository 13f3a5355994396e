package com.sonmar.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.format.InputRows;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Converts one Avro record to the object that JSON Lines has for its row. No length in the record causes an allocation beyond its size. */
final class AvroConverter {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_DEPTH = 200;
    private static final int MAX_DECIMAL_BYTES = 512;

    private final BinaryDecoder input;
    private final int inputLength;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator output;

    private AvroConverter(byte[] value) throws IOException {
        inputLength = value.length - SchemaRegistry.HEADER_BYTES;
        input = DecoderFactory.get().binaryDecoder(value, SchemaRegistry.HEADER_BYTES, inputLength, null);
        output = JSON.createGenerator(bytes);
    }

    static byte[] convertRecord(byte[] value, Map<Integer, Schema> schemasById) {
        if (!(SchemaRegistry.findSchemaId(value) instanceof Integer id)) {
            throw createError("it does not start with a zero byte and a schema ID");
        }
        if (!(schemasById.get(id) instanceof Schema schema)) {
            throw createError("the registry has no schema " + id);
        }
        try {
            AvroConverter converter = new AvroConverter(value);
            converter.convertValue(schema, 0);
            checkArgument(converter.input.isEnd(), "bytes follow its last field");
            converter.output.close();
            return converter.bytes.toByteArray();
        } catch (EOFException e) {
            throw createError("it ends before its last field");
        } catch (IOException
                | AvroRuntimeException
                | IllegalArgumentException
                | UnsupportedOperationException
                | DateTimeException
                | ArithmeticException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    private void convertValue(Schema schema, int depth) throws IOException {
        checkArgument(depth <= MAX_DEPTH, "it is nested more than %s levels deep", MAX_DEPTH);
        checkArgument(bytes.size() <= InputRows.MAX_ROW_BYTES, "its values exceed %s bytes", InputRows.MAX_ROW_BYTES);
        switch (schema.getType()) {
            case NULL -> output.writeNull();
            case BOOLEAN -> output.writeBoolean(input.readBoolean());
            case INT -> convertInteger(schema, input.readInt());
            case LONG -> convertInteger(schema, input.readLong());
            case FLOAT -> output.writeNumber(input.readFloat());
            case DOUBLE -> output.writeNumber(input.readDouble());
            case STRING -> output.writeString(readString());
            case BYTES -> convertBytes(schema, readBytes(input.readLong()));
            case FIXED -> convertBytes(schema, readBytes(schema.getFixedSize()));
            case ENUM -> output.writeString(readChoice(schema.getEnumSymbols()));
            case UNION -> convertValue(readChoice(schema.getTypes()), depth + 1);
            case RECORD -> {
                output.writeStartObject();
                for (Schema.Field field : schema.getFields()) {
                    output.writeFieldName(field.name());
                    convertValue(field.schema(), depth + 1);
                }
                output.writeEndObject();
            }
            case ARRAY -> {
                output.writeStartArray();
                convertBlocks(schema.getElementType(), false, depth);
                output.writeEndArray();
            }
            case MAP -> {
                output.writeStartObject();
                convertBlocks(schema.getValueType(), true, depth);
                output.writeEndObject();
            }
        }
    }

    private void convertBlocks(Schema itemSchema, boolean hasKeys, int depth) throws IOException {
        for (long count = input.readLong(); count != 0; count = input.readLong()) {
            if (count < 0) {
                // The block's size follows a negative count.
                input.readLong();
            }
            for (long remaining = Math.absExact(count); remaining > 0; remaining--) {
                if (hasKeys) {
                    output.writeFieldName(readString());
                }
                convertValue(itemSchema, depth + 1);
            }
        }
    }

    private void convertInteger(Schema schema, long value) throws IOException {
        String typeName = schema.getLogicalType() instanceof LogicalType type ? type.getName() : "";
        ChronoUnit unit = typeName.endsWith("-millis")
                ? ChronoUnit.MILLIS
                : typeName.endsWith("-micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
        if (typeName.equals("date")) {
            writeDate(LocalDate.ofEpochDay(value).toString());
        } else if (typeName.startsWith("time-")) {
            output.writeString(
                    LocalTime.ofNanoOfDay(Duration.of(value, unit).toNanos()).format(DateTimeFormatter.ISO_LOCAL_TIME));
        } else if (typeName.startsWith("timestamp-")) {
            writeDate(Instant.EPOCH.plus(value, unit).toString());
        } else if (typeName.startsWith("local-timestamp-")) {
            writeDate(LocalDate.EPOCH.atStartOfDay().plus(value, unit).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME));
        } else {
            output.writeNumber(value);
        }
    }

    private void writeDate(String isoText) throws IOException {
        checkArgument(Character.isDigit(isoText.charAt(0)), "the year of %s is not between 1 and 9999", isoText);
        output.writeString(isoText);
    }

    private void convertBytes(Schema schema, byte[] value) throws IOException {
        switch (schema.getLogicalType()) {
            case LogicalTypes.Decimal decimal -> {
                checkArgument(value.length <= MAX_DECIMAL_BYTES, "a decimal has %s bytes", value.length);
                output.writeNumber(new BigDecimal(new BigInteger(value), decimal.getScale()));
            }
            case LogicalTypes.Uuid _ ->
                output.writeString(new UUID(
                                ByteBuffer.wrap(value).getLong(),
                                ByteBuffer.wrap(value).getLong(Long.BYTES))
                        .toString());
            case LogicalType other ->
                throw new IllegalArgumentException("the logical type " + other.getName() + " is not supported");
            case null -> output.writeString("\\x" + HexFormat.of().formatHex(value));
        }
    }

    private <T> T readChoice(List<T> choices) throws IOException {
        int index = input.readInt();
        checkArgument(
                index >= 0 && index < choices.size(),
                "a union or enum of %s choices has the index %s",
                choices.size(),
                index);
        return choices.get(index);
    }

    /** Invalid UTF-8 is an error, and is not replaced. */
    private String readString() throws IOException {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(readBytes(input.readLong())))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("a string is not valid UTF-8", e);
        }
    }

    private byte[] readBytes(long length) throws IOException {
        checkArgument(
                length >= 0 && length <= Math.min(inputLength, InputRows.MAX_ROW_BYTES),
                "a value has the length %s",
                length);
        byte[] value = new byte[(int) length];
        input.readFixed(value);
        return value;
    }

    private static SonmarException createError(String reason) {
        return SqlState.INVALID_BINARY_REPRESENTATION.toException("invalid Avro record: %s", reason);
    }
}
