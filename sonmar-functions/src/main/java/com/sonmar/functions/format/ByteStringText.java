package com.sonmar.functions.format;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** The text of {@code uuid} and {@code bytea}. */
final class ByteStringText {
    private static final int UUID_LENGTH = 16;
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern HEX_PAIRS = Pattern.compile("(?:\\s*+\\p{XDigit}{2})*+\\s*+");

    private ByteStringText() {}

    /** Accepts optional braces, and a hyphen after any group of four digits. */
    static byte[] parseUuid(byte[] data, int start, int end) {
        int braceLength = end - start > 2 && data[start] == '{' && data[end - 1] == '}' ? 1 : 0;
        int limit = end - braceLength;
        int index = start + braceLength;
        byte[] uuid = new byte[UUID_LENGTH];
        int length = 0;
        while (length < UUID_LENGTH
                && index + 1 < limit
                && HexFormat.isHexDigit(data[index])
                && HexFormat.isHexDigit(data[index + 1])) {
            uuid[length++] =
                    (byte) (HexFormat.fromHexDigit(data[index]) << 4 | HexFormat.fromHexDigit(data[index + 1]));
            index += 2;
            if (length % 2 == 0 && length < UUID_LENGTH && index < limit && data[index] == '-') {
                index++;
            }
        }
        if (length < UUID_LENGTH || index < limit) {
            throw TextFormat.createSyntaxError(DataType.UUID, Utf8.decode(data, start, end));
        }
        return uuid;
    }

    static String formatUuid(byte[] data) {
        ByteBuffer buffer = ByteBuffer.wrap(data);
        return new UUID(buffer.getLong(), buffer.getLong()).toString();
    }

    /** Accepts the hex and the escape format. */
    static byte[] parseBytea(String text) {
        if (text.startsWith("\\x")) {
            if (!HEX_PAIRS.matcher(text.substring(2)).matches()) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("invalid hexadecimal data: \"%s\"", text);
            }
            return HEX.parseHex(text.substring(2).replaceAll("\\s", ""));
        }
        byte[] data = text.getBytes(StandardCharsets.UTF_8);
        ByteOutput output = new ByteOutput();
        int index = 0;
        while (index < data.length) {
            if (data[index] != '\\') {
                output.writeByte(data[index++]);
            } else if (index + 1 < data.length && data[index + 1] == '\\') {
                output.writeByte('\\');
                index += 2;
            } else {
                String octal = Utf8.decode(data, index + 1, Math.min(index + 4, data.length));
                if (!octal.matches("[0-3][0-7]{2}")) {
                    throw TextFormat.createSyntaxError(DataType.BYTEA, text);
                }
                output.writeByte(Integer.parseInt(octal, 8));
                index += 4;
            }
        }
        return output.toByteArray();
    }

    static String formatBytea(byte[] data) {
        return "\\x" + HEX.formatHex(data);
    }
}
