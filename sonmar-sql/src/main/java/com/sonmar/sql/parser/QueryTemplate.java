package com.sonmar.sql.parser;

import com.google.common.base.CharMatcher;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.syntax.Shape;
import com.sonmar.sql.syntax.StatementNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed query, which recognizes the texts that differ from its own only in plain literals: short unsigned integers, and
 * strings of printable ASCII without quotes. No such difference can change how the rest of the text is divided into tokens.
 */
final class QueryTemplate {
    private static final int MAX_DIGIT_COUNT = 9;
    private static final CharMatcher NON_DIGIT =
            CharMatcher.inRange('0', '9').negate().precomputed();
    private static final CharMatcher STRING_END =
            CharMatcher.inRange(' ', '~').negate().or(CharMatcher.is('\'')).precomputed();

    private final String text;
    private final DataStatement statement;
    private final Shape shape;
    private final boolean[] plainFlags;

    private record PlainLiteral(Value value, int end) {}

    QueryTemplate(String text, DataStatement statement, Shape shape) {
        this.text = text;
        this.statement = statement.withSyntax(new StatementNode.UnparsedQuery(text), shape);
        this.shape = shape;
        plainFlags = new boolean[shape.occurrences().size()];
        for (int index = 0; index < plainFlags.length; index++) {
            Shape.Occurrence occurrence = shape.occurrences().get(index);
            Value value = shape.literals().get(occurrence.slot());
            // The parser adds a sign or an interval's unit to a value. Only zero would conceal that.
            plainFlags[index] = !occurrence.isPinned()
                    && new PlainLiteral(value, occurrence.end()).equals(readLiteral(text, occurrence.start()))
                    && !Long.valueOf(0).equals(value.object());
        }
    }

    int getLength() {
        return text.length();
    }

    /** Returns the statement of {@code sql}, with the shape that parsing would give, or null if it does not match. */
    @Nullable
    DataStatement matchText(String sql) {
        Value[] values = new Value[shape.literals().size()];
        List<Shape.Occurrence> occurrences = new ArrayList<>(plainFlags.length);
        int comparedEnd = 0;
        int shift = 0;
        for (int index = 0; index < plainFlags.length; index++) {
            Shape.Occurrence occurrence = shape.occurrences().get(index);
            int start = occurrence.start() + shift;
            Value value = shape.literals().get(occurrence.slot());
            if (plainFlags[index]) {
                if (!sql.regionMatches(comparedEnd + shift, text, comparedEnd, occurrence.start() - comparedEnd)
                        || !(readLiteral(sql, start) instanceof PlainLiteral literal)
                        || !literal.value().type().equals(value.type())) {
                    return null;
                }
                value = literal.value();
                comparedEnd = occurrence.end();
                shift = literal.end() - comparedEnd;
            }
            if (values[occurrence.slot()] != null && !values[occurrence.slot()].equals(value)) {
                return null;
            }
            values[occurrence.slot()] = value;
            occurrences.add(
                    new Shape.Occurrence(start, occurrence.end() + shift, occurrence.slot(), occurrence.isPinned()));
        }
        List<Value> literals = List.of(values);
        return sql.length() == text.length() + shift
                        && sql.regionMatches(comparedEnd + shift, text, comparedEnd, text.length() - comparedEnd)
                        && new HashSet<>(literals).size() == literals.size()
                ? statement.withSyntax(
                        new StatementNode.UnparsedQuery(sql), new Shape(shape.key(), literals, occurrences))
                : null;
    }

    private static @Nullable PlainLiteral readLiteral(String sql, int start) {
        if (start >= sql.length()) {
            return null;
        }
        if (sql.charAt(start) == '\'') {
            int end = STRING_END.indexIn(sql, start + 1);
            return end >= 0 && sql.charAt(end) == '\''
                    ? new PlainLiteral(OperandParser.toUntypedValue(sql.substring(start + 1, end)), end + 1)
                    : null;
        }
        int nonDigitIndex = NON_DIGIT.indexIn(sql, start);
        int end = nonDigitIndex < 0 ? sql.length() : nonDigitIndex;
        return end > start && end - start <= MAX_DIGIT_COUNT
                ? new PlainLiteral(new Value(DataType.INTEGER, Long.parseLong(sql, start, end, 10)), end)
                : null;
    }
}
