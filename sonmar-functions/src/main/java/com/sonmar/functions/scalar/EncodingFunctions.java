package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BIGINT;
import static com.sonmar.common.type.DataType.BYTEA;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Utf8;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Functions of binary strings: digests, and conversions from and to text. */
final class EncodingFunctions {
    private static final int BASE64_LINE_LENGTH = 76;
    private static final int BASE64_LINE_BYTES = 57;
    private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'});

    private EncodingFunctions() {}

    static void register(FunctionRegistry registry) {
        Map.of("sha256", Hashing.sha256(), "sha384", Hashing.sha384(), "sha512", Hashing.sha512())
                .forEach((name, digest) -> registry.defineBoxed(
                        name,
                        List.of(BYTEA),
                        BYTEA,
                        row -> new ByteString(digest.hashBytes(row.getBytes(0)).asBytes())));
        for (DataType type : List.of(TEXT, BYTEA)) {
            registry.defineBoxed("bit_length", List.of(type), INTEGER, row -> row.getBytes(0).length * Byte.SIZE);
        }
        registry.defineBoxed("to_hex", List.of(INTEGER), TEXT, row -> Integer.toHexString(row.getInt(0)));
        registry.defineBoxed("to_hex", List.of(BIGINT), TEXT, row -> Long.toHexString(row.getLong(0)));
        registry.defineBoxed("encode", List.of(BYTEA, TEXT), TEXT, row -> encodeBytes(row.getBytes(0), row.getText(1)));
        registry.defineBoxed("decode", List.of(TEXT, TEXT), BYTEA, row -> decodeText(row.getText(0), row.getText(1)));
        registry.defineBoxed("convert_to", List.of(TEXT, TEXT), BYTEA, EncodingFunctions::convertEncoding);
        registry.defineBoxed("convert_from", List.of(BYTEA, TEXT), TEXT, EncodingFunctions::convertEncoding);
        registry.defineBoxed("get_byte", List.of(BYTEA, INTEGER), INTEGER, row -> {
            byte[] bytes = row.getBytes(0);
            if (row.getInt(1) < 0 || row.getInt(1) >= bytes.length) {
                throw SqlState.ARRAY_SUBSCRIPT_ERROR.toException(
                        "index %d out of valid range, 0..%d", row.getInt(1), bytes.length - 1);
            }
            return Byte.toUnsignedInt(bytes[row.getInt(1)]);
        });
    }

    private static String encodeBytes(byte[] bytes, String format) {
        return switch (Ascii.toLowerCase(format)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            case "base64" ->
                BASE64.encodeToString(bytes) + (bytes.length > 0 && bytes.length % BASE64_LINE_BYTES == 0 ? "\n" : "");
            case "escape" ->
                Bytes.asList(bytes).stream()
                        .map(value -> value <= 0
                                ? "\\%03o".formatted(value)
                                : value == '\\' ? "\\\\" : Character.toString(value))
                        .collect(Collectors.joining());
            default -> throw createFormatError(format);
        };
    }

    private static ByteString decodeText(String text, String format) {
        String digits = CharMatcher.anyOf(" \t\r\n").removeFrom(text);
        try {
            return new ByteString(
                    switch (Ascii.toLowerCase(format)) {
                        case "hex" -> HexFormat.of().parseHex(digits);
                        case "base64" -> Base64.getDecoder().decode(digits);
                        case "escape" ->
                            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                                    "decode() of the format escape is not supported; cast the text to bytea");
                        default -> throw createFormatError(format);
                    });
        } catch (IllegalArgumentException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("invalid %s data \"%s\"", format, text);
        }
    }

    private static SonmarException createFormatError(String format) {
        return SqlState.INVALID_PARAMETER_VALUE.toException("unrecognized encoding: \"%s\"", format);
    }

    private static Object convertEncoding(Row row) {
        if (!row.getText(1).replace("-", "").equalsIgnoreCase("UTF8")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "encoding \"%s\" is not supported; use UTF8", row.getText(1));
        }
        byte[] bytes = row.getBytes(0);
        Utf8.validate(bytes, 0, bytes.length);
        return new ByteString(bytes);
    }
}
