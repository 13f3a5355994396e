package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.AmbiguityCheck;
import com.sonmar.functions.format.TextFormat;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compares a value with the text from which it was parsed. */
final class ParsedValues {
    private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");

    private static final AmbiguityCheck AMBIGUITY_CHECK = new AmbiguityCheck("UTC");

    private ParsedValues() {}

    /** Throws if {@code text} may mean another value of {@code type} than the one that it is parsed as. */
    static void refuseAmbiguousText(DataType type, byte[] text) {
        if (AMBIGUITY_CHECK.findProblem(type, text, 0, text.length) instanceof String problem) {
            throw SqlState.INVALID_DATETIME_FORMAT.toException("%s", problem);
        }
    }

    /** PostgreSQL's input rounds numbers and times, and drops trailing spaces, a date's time and a timestamp's zone. */
    static boolean isLossless(byte[] bytes, Value value) {
        String text = new String(bytes, StandardCharsets.UTF_8).strip();
        TextFormat format = new TextFormat("UTC");
        TypeKind kind = value.type().kind();
        return switch (kind) {
            case NUMERIC -> new BigDecimal(text).compareTo(new BigDecimal(requireNonNull(format.format(value)))) == 0;
            case REAL, DOUBLE -> {
                double number = (Double) requireNonNull(value.object());
                yield !Double.isFinite(number)
                        || ValueConverter.isSameNumber(new BigDecimal(text), number, kind == TypeKind.REAL);
            }
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                !text.contains(":")
                        || (!NANOSECONDS.matcher(text).find()
                                && format.parse(DataType.TIMESTAMPTZ, text)
                                        .equals(format.parse(
                                                DataType.TIMESTAMPTZ, requireNonNull(format.format(value)))));
            case TIME, INTERVAL -> !NANOSECONDS.matcher(text).find();
            case ARRAY -> {
                DataType elementType = requireNonNull(value.type().elementType());
                List<?> texts = (List<?>) requireNonNull(
                        format.parse(DataType.ofArray(DataType.TEXT), text).object());
                List<?> elements = (List<?>) requireNonNull(value.object());
                yield IntStream.range(0, texts.size())
                        .allMatch(index -> !(texts.get(index) instanceof ByteString elementText)
                                || isLossless(
                                        elementText.toString().getBytes(StandardCharsets.UTF_8),
                                        new Value(elementType, elements.get(index))));
            }
            default -> ValueConverter.fitsLength(value.type(), bytes, 0, bytes.length);
        };
    }
}
