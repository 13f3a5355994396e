package com.sonmar.ingest.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;
import java.io.ByteArrayOutputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object for each row, alone or in arrays. Numbers are parsed from their text, never through a double. */
final class JsonLinesReader implements RowReader {
    private static final Set<TypeKind> DATE_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
    private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            // Lets the error for NaN name its column.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(InputRows.MAX_ROW_BYTES)
                    .build())
            .build();

    /** The parts of the parser's messages that name its options. */
    private static final Pattern OPTION_HINT = Pattern.compile(
            "[:,] enable `.*| \\(not recognized as one since .*| \\(or 'NaN'[^)]*\\)|Source: REDACTED \\([^)]*\\); ");

    private static final int MAX_SPARE_BYTES = 256 << 10;

    private JsonParser parser;
    private final boolean ignoresUnknownFields;
    private final RowAssembler assembler;

    /** The last name at each index of an object, and its field. The parser returns one string for equal names. */
    private final String[] recentNames = new String[128];

    private final int[] recentFields = new int[recentNames.length];
    private byte[] valueBytes = new byte[256];

    JsonLinesReader(InputStream input, RowAssembler assembler) throws IOException {
        this(input, assembler, false);
    }

    JsonLinesReader(InputStream input, RowAssembler assembler, boolean ignoresUnknownFields) throws IOException {
        this.ignoresUnknownFields = ignoresUnknownFields;
        this.parser = JSON.createParser(input);
        this.assembler = assembler;
    }

    @Override
    public @Nullable InputRows readNext() throws IOException {
        try {
            return assembler.readBatch(this::readRow);
        } catch (StreamConstraintsException e) {
            throw assembler.toRowError(SqlState.PROGRAM_LIMIT_EXCEEDED, e.getOriginalMessage());
        } catch (JsonProcessingException e) {
            throw assembler.toRowError(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid JSON: " + describeSyntaxError(e) + " (line "
                            + parser.currentLocation().getLineNr() + ")");
        } catch (CharConversionException e) {
            throw assembler.toRowError(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid JSON: " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    static String describeSyntaxError(JsonProcessingException error) {
        return OPTION_HINT.matcher(error.getOriginalMessage()).replaceAll("");
    }

    /** Reads the only object of {@code document} as a row. */
    void readDocument(JsonParser document) throws IOException {
        parser = document;
        if (!readObject(parser.nextToken()) || parser.nextToken() != null) {
            throw assembler.toRowError(SqlState.INVALID_TEXT_REPRESENTATION, "expected exactly one JSON object");
        }
    }

    private boolean readRow() throws IOException {
        JsonToken token = parser.nextToken();
        while (token == JsonToken.END_ARRAY
                || (token == JsonToken.START_ARRAY
                        && parser.getParsingContext().getParent().inRoot())) {
            token = parser.nextToken();
        }
        return readObject(token);
    }

    private boolean readObject(@Nullable JsonToken first) throws IOException {
        if (first == null) {
            return false;
        }
        if (first != JsonToken.START_OBJECT) {
            throw assembler.toRowError(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "expected a JSON object for each row, but found " + RowAssembler.quote(parser.getText()));
        }
        int index = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int field = findField(index++ % recentNames.length, name);
            if (field == RowAssembler.UNKNOWN_FIELD && ignoresUnknownFields) {
                parser.nextToken();
                parser.skipChildren();
                continue;
            }
            if (field == RowAssembler.UNKNOWN_FIELD) {
                throw assembler.toRowError(SqlState.UNDEFINED_COLUMN, assembler.describeUnknownField(name));
            }
            if (assembler.hasValue(field)) {
                throw assembler.toRowError(
                        SqlState.DUPLICATE_COLUMN,
                        "column " + RowAssembler.quote(name) + " is specified more than once");
            }
            readValue(field, parser.nextToken());
        }
        return true;
    }

    private int findField(int index, String name) {
        if (!name.equals(recentNames[index])) {
            recentFields[index] = assembler.findField(name);
            recentNames[index] = name;
        }
        return recentFields[index];
    }

    private void readValue(int field, JsonToken token) throws IOException {
        DataType type = field == RowAssembler.OPERATION_FIELD ? DataType.TEXT : assembler.getType(field);
        checkFinite(field, token);
        if (token == JsonToken.VALUE_NULL) {
            assembler.appendNull(field);
        } else if (type.kind() == TypeKind.JSONB) {
            byte[] document = token == JsonToken.VALUE_EMBEDDED_OBJECT ? parser.getBinaryValue() : copyDocument(field);
            assembler.appendText(field, document, 0, document.length);
        } else if (token == JsonToken.START_ARRAY && type.elementType() instanceof DataType elementType) {
            byte[] literal = encodeText(field, readArrayLiteral(field, elementType));
            assembler.appendUnambiguousText(field, literal, 0, literal.length);
        } else if (!isAccepted(type.kind(), token)) {
            throw assembler.toValueError(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    field,
                    parser.getText(),
                    "a JSON " + describeToken(token) + " is not valid for type " + type);
        } else {
            int length = encodeToken(field);
            if (Numerics.isInteger(type.kind()) && token == JsonToken.VALUE_NUMBER_FLOAT) {
                length = removeZeroFraction(length);
            }
            assembler.appendUnambiguousText(field, valueBytes, 0, length);
        }
    }

    /** Converts the rest of a JSON array to PostgreSQL's syntax. */
    private String readArrayLiteral(int field, DataType elementType) throws IOException {
        StringBuilder literal = new StringBuilder("{");
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            checkFinite(field, token);
            String text = parser.getText();
            checkLength(field, literal.length());
            literal.append(literal.length() > 1 ? "," : "");
            if (token == JsonToken.VALUE_NULL) {
                literal.append("NULL");
            } else if (Numerics.isInteger(elementType.kind()) && token == JsonToken.VALUE_NUMBER_FLOAT) {
                literal.append(text.substring(0, removeZeroFraction(encodeToken(field))));
            } else if (isAccepted(elementType.kind(), token)
                    && (!DATE_KINDS.contains(elementType.kind())
                            || ISO_DATE.matcher(text).lookingAt())) {
                literal.append('"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
            } else {
                throw assembler.toValueError(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        field,
                        text,
                        "this JSON " + describeToken(token) + " is not a valid element of type " + elementType);
            }
        }
        return literal.append('}').toString();
    }

    /** A bare NaN may mean a missing value, as it does from pandas, or the floating-point value. */
    private void checkFinite(int field, JsonToken token) throws IOException {
        if (token == JsonToken.VALUE_NUMBER_FLOAT && parser.isNaN()) {
            throw assembler.toValueError(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    field,
                    parser.getText(),
                    "JSON has no such number; write null for a missing value, or a string in quotes for a floating-point column");
        }
    }

    private static boolean isAccepted(TypeKind kind, JsonToken token) {
        return switch (kind) {
            case BOOLEAN -> token.isBoolean();
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                token.isNumeric() || token == JsonToken.VALUE_STRING;
            default -> token == JsonToken.VALUE_STRING;
        };
    }

    private static String describeToken(JsonToken token) {
        return switch (token) {
            case START_OBJECT -> "object";
            case START_ARRAY -> "array";
            case VALUE_STRING -> "string";
            case VALUE_TRUE, VALUE_FALSE -> "boolean";
            default -> "number";
        };
    }

    /** Returns the length of the number in {@code valueBytes} without a fraction such as the one of 7.0. */
    private int removeZeroFraction(int length) {
        int end = length;
        while (end > 1 && valueBytes[end - 1] == '0') {
            end--;
        }
        return valueBytes[end - 1] == '.' ? end - 1 : length;
    }

    /** Writes the current token's text to {@code valueBytes} as UTF-8, and returns its length. */
    private int encodeToken(int field) throws IOException {
        char[] characters = parser.getTextCharacters();
        int offset = parser.getTextOffset();
        int length = parser.getTextLength();
        if (length > valueBytes.length) {
            valueBytes = new byte[length + Math.min(length, MAX_SPARE_BYTES)];
        }
        int combinedBits = 0;
        for (int index = 0; index < length; index++) {
            combinedBits |= characters[offset + index];
            valueBytes[index] = (byte) characters[offset + index];
        }
        if (combinedBits < 0x80) {
            return length;
        }
        valueBytes = encodeText(field, parser.getText());
        return valueBytes.length;
    }

    private byte[] encodeText(int field, String text) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw assembler.toValueError(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, field, text, "the string has an unpaired Unicode surrogate");
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the text of the value that starts at the current token, with its numbers as they are written. */
    private byte[] copyDocument(int field) throws IOException {
        ByteArrayOutputStream document = new ByteArrayOutputStream();
        try (JsonGenerator generator = JSON.createGenerator(document)) {
            do {
                if (parser.currentToken().isNumeric()) {
                    checkFinite(field, parser.currentToken());
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
                checkLength(field, document.size());
            } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        return document.toByteArray();
    }

    private void checkLength(int field, int length) {
        if (length > InputRows.MAX_ROW_BYTES) {
            throw assembler.toRowError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "column " + RowAssembler.quote(assembler.getFieldName(field)) + " is longer than "
                            + InputRows.MAX_ROW_BYTES + " bytes");
        }
    }
}
