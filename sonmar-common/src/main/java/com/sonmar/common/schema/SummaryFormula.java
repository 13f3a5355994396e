package com.sonmar.common.schema;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the expression that a summary's measure aggregates. It is stored, so it names columns by field and has no other state.
 *
 * @param operator a function or operator of SQL, or one of the constants here
 * @param field of a {@link #COLUMN}
 * @param number the decimal text of a {@link #CONSTANT}
 */
public record SummaryFormula(
        String operator,
        DataType type,
        List<SummaryFormula> operands,
        SummaryDefinition.@Nullable Field field,
        @Nullable String number) {
    public static final String COLUMN = "column";
    public static final String CONSTANT = "constant";
    public static final String CAST = "cast";
    public static final String COALESCE = "coalesce";

    Stream<SummaryDefinition.Field> listFields() {
        return Stream.concat(Stream.ofNullable(field), operands.stream().flatMap(SummaryFormula::listFields));
    }

    /** Returns SQL without the casts between exact numbers, which keep the value. */
    String format(Function<SummaryDefinition.Field, String> getName, boolean isOperand) {
        boolean isFunction = Character.isLetter(operator.charAt(0));
        List<String> texts = Transforms.mapList(
                operands,
                operand -> operand.format(
                        getName, operator.equals(CAST) ? isOperand || type.equals(DataType.DOUBLE) : !isFunction));
        return switch (operator) {
            case COLUMN -> getName.apply(requireNonNull(field));
            case CONSTANT -> requireNonNull(number);
            case CAST -> texts.getFirst() + (type.equals(DataType.DOUBLE) ? "::float8" : "");
            default -> {
                if (isFunction) {
                    yield operator + "(" + String.join(", ", texts) + ")";
                }
                String text =
                        texts.size() == 1 ? operator + texts.getFirst() : String.join(" " + operator + " ", texts);
                yield isOperand ? "(" + text + ")" : text;
            }
        };
    }
}
