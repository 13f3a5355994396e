package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.sql.syntax.SqlException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the content of an {@code E'...'} string. */
final class EscapeStrings {
    private static final Pattern ESCAPE = Pattern.compile(
            "''|\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
                    + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
                    + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
            Pattern.DOTALL);

    private EscapeStrings() {}

    /** Octal and hexadecimal escapes give bytes, which together must be UTF-8. Errors point to {@code offset}. */
    static String decode(String content, int offset) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Matcher escape = ESCAPE.matcher(content);
        int end = 0;
        while (escape.find()) {
            bytes.writeBytes(content.substring(end, escape.start()).getBytes(StandardCharsets.UTF_8));
            if (escape.group("octal") != null) {
                bytes.write(Integer.parseInt(escape.group("octal"), 8));
            } else if (escape.group("hex") != null) {
                bytes.write(HexFormat.fromHexDigits(escape.group("hex")));
            } else {
                bytes.writeBytes(
                        Character.toString(decodeCodePoint(escape, offset)).getBytes(StandardCharsets.UTF_8));
            }
            end = escape.end();
        }
        bytes.writeBytes(content.substring(end).getBytes(StandardCharsets.UTF_8));
        String value;
        try {
            value = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw createEncodingError(offset);
        }
        if (value.indexOf('\0') >= 0) {
            throw createEncodingError(offset);
        }
        return value;
    }

    private static int decodeCodePoint(Matcher escape, int offset) {
        if (escape.group("high") != null) {
            return Character.toCodePoint((char) HexFormat.fromHexDigits(escape.group("high")), (char)
                    HexFormat.fromHexDigits(escape.group("low")));
        }
        if (escape.group("unicode") != null) {
            int codePoint = HexFormat.fromHexDigits(escape.group("unicode").substring(1));
            if (codePoint <= 0
                    || codePoint > Character.MAX_CODE_POINT
                    || Character.getType(codePoint) == Character.SURROGATE) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, offset, "invalid Unicode escape value %s", escape.group());
            }
            return codePoint;
        }
        String other = escape.group("other");
        return switch (other) {
            case null -> '\'';
            case "b" -> '\b';
            case "f" -> '\f';
            case "n" -> '\n';
            case "r" -> '\r';
            case "t" -> '\t';
            case "u", "U" ->
                throw new SqlException(
                        SqlState.INVALID_ESCAPE_SEQUENCE,
                        offset,
                        "invalid Unicode escape: it must be \\uXXXX or \\UXXXXXXXX");
            default -> other.codePointAt(0);
        };
    }

    private static SqlException createEncodingError(int offset) {
        return new SqlException(
                SqlState.CHARACTER_NOT_IN_REPERTOIRE, offset, "invalid byte sequence for encoding \"UTF8\"");
    }
}
