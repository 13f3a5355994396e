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
import java.nio.ByteOrder;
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
import java.util.function.Supplier;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Converts one Avro record to the object that JSON Lines has for its row. No length in the record causes an allocation beyond its size. Only a column rejects a valid value, since the source may ignore its field. */
final class AvroConverter {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_DEPTH = 200;
    private static final int MAX_DECIMAL_BYTES = 512;
    private static final int MAX_PLAIN_SCALE = 100;

    private final BinaryDecoder input;
    private final int inputLength;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator output;

    private AvroConverter(byte[] value) throws IOException {
        inputLength = value.length - SchemaRegistry.HEADER_BYTES;
        input = DecoderFactory.get().binaryDecoder(value, SchemaRegistry.HEADER_BYTES, inputLength, null);
        output = JSON.createGenerator(bytes);
    }

    static byte[] convertRecord(byte[] value, Map<Integer, Supplier<Schema>> schemasById) {
        if (!(SchemaRegistry.findSchemaId(value) instanceof Integer id)) {
            throw createError("it does not start with a zero byte and a schema ID");
        }
        if (!(schemasById.get(id) instanceof Supplier<Schema> schema)) {
            throw createError("the registry has no schema " + id);
        }
        try {
            AvroConverter converter = new AvroConverter(value);
            converter.convertValue(schema.get(), 0);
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
            case FLOAT -> {
                float value = input.readFloat();
                if (!tryWriteLargeInteger(value)) {
                    output.writeNumber(value);
                }
            }
            case DOUBLE -> {
                double value = input.readDouble();
                if (!tryWriteLargeInteger(value)) {
                    output.writeNumber(value);
                }
            }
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

    /** From 10^7 on, Java writes an exponent, which no integer column accepts, and omits digits of the exact value. */
    private boolean tryWriteLargeInteger(double value) throws IOException {
        boolean isLargeInteger = Math.abs(value) >= 1e7 && Math.abs(value) < 0x1p63 && value == Math.rint(value);
        if (isLargeInteger) {
            output.writeNumber((long) value);
        }
        return isLargeInteger;
    }

    private void convertInteger(Schema schema, long value) throws IOException {
        String typeName = schema.getLogicalType() instanceof LogicalType type ? type.getName() : "";
        ChronoUnit unit = typeName.endsWith("-millis")
                ? ChronoUnit.MILLIS
                : typeName.endsWith("-micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
        if (typeName.equals("date")) {
            output.writeString(LocalDate.ofEpochDay(value).toString());
        } else if (typeName.startsWith("time-")
                && value >= 0
                && value < ChronoUnit.DAYS.getDuration().dividedBy(unit.getDuration())) {
            output.writeString(
                    LocalTime.ofNanoOfDay(Duration.of(value, unit).toNanos()).format(DateTimeFormatter.ISO_LOCAL_TIME));
        } else if (typeName.startsWith("timestamp-")) {
            output.writeString(Instant.EPOCH.plus(value, unit).toString());
        } else if (typeName.startsWith("local-timestamp-")) {
            output.writeString(
                    LocalDate.EPOCH.atStartOfDay().plus(value, unit).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME));
        } else {
            output.writeNumber(value);
        }
    }

    private void writeDecimal(byte[] unscaledValue, int scale) throws IOException {
        checkArgument(unscaledValue.length <= MAX_DECIMAL_BYTES, "a decimal has %s bytes", unscaledValue.length);
        BigDecimal decimal = new BigDecimal(new BigInteger(unscaledValue), scale);
        output.writeNumber(Math.absExact(scale) <= MAX_PLAIN_SCALE ? decimal.toPlainString() : decimal.toString());
    }

    private void convertBigDecimal(byte[] value) throws IOException {
        BinaryDecoder fields = DecoderFactory.get().binaryDecoder(value, null);
        long length = fields.readLong();
        checkArgument(length >= 0 && length <= value.length, "a decimal has the length %s", length);
        byte[] unscaledValue = new byte[(int) length];
        fields.readFixed(unscaledValue);
        writeDecimal(unscaledValue, fields.readInt());
    }

    /** A duration has months, days and milliseconds, each an unsigned integer. */
    private void convertDuration(byte[] value) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN);
        output.writeString("%s mons %s days %s milliseconds"
                .formatted(
                        Integer.toUnsignedString(fields.getInt()),
                        Integer.toUnsignedString(fields.getInt()),
                        Integer.toUnsignedString(fields.getInt())));
    }

    private void convertBytes(Schema schema, byte[] value) throws IOException {
        switch (schema.getLogicalType()) {
            case LogicalTypes.Decimal decimal -> writeDecimal(value, decimal.getScale());
            case LogicalTypes.BigDecimal _ -> convertBigDecimal(value);
            case LogicalTypes.Duration _ -> convertDuration(value);
            case LogicalTypes.Uuid _ ->
                output.writeString(new UUID(
                                ByteBuffer.wrap(value).getLong(),
                                ByteBuffer.wrap(value).getLong(Long.BYTES))
                        .toString());
            case null, default -> output.writeString("\\x" + HexFormat.of().formatHex(value));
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
