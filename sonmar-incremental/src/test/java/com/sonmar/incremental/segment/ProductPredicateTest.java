package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProductPredicateTest {
    private static final Expression PRICE = new Expression.ColumnReference(0, DataType.ofNumeric(12, 2));
    private static final Expression QUANTITY = new Expression.ColumnReference(1, DataType.INTEGER);

    @ParameterizedTest
    @ValueSource(strings = {"<", "<=", ">", ">="})
    void selectsExactlyThePassingValuesForFactorsOfEachSign(String operator) {
        for (String constant : List.of("0", "0.12", "-0.12", "0.125", "-0.125", "0.001")) {
            BigDecimal bound = new BigDecimal(constant);
            ProductPredicate predicate = requireNonNull(ProductPredicate.match(compareProduct(PRICE, operator, bound)));
            for (long factor = -5; factor <= 5; factor++) {
                for (long cents = -15; cents <= 15; cents++) {
                    int order = BigDecimal.valueOf(cents * factor, 2).compareTo(bound);
                    assertThat(predicate.findPassingValues(factor).contains(cents))
                            .as("%d cents * %d %s %s", cents, factor, operator, bound)
                            .isEqualTo(operator.contains(order < 0 ? "<" : order > 0 ? ">" : "="));
                }
            }
        }
    }

    @Test
    void rejectsRoundedFactorsAndHugeBounds() {
        assertThat(ProductPredicate.match(
                        compareProduct(Expressions.cast(PRICE, DataType.ofNumeric(12, 1)), ">", BigDecimal.ONE)))
                .isNull();
        assertThat(ProductPredicate.match(compareProduct(PRICE, ">", BigDecimal.TEN.pow(18))))
                .isNull();
    }

    private static Expression compareProduct(Expression price, String operator, BigDecimal bound) {
        return Expressions.compare(
                operator,
                FunctionResolver.createCall(
                        "*",
                        List.of(
                                Expressions.cast(price, DataType.NUMERIC),
                                Expressions.cast(QUANTITY, DataType.NUMERIC))),
                new Expression.Constant(new Value(DataType.NUMERIC, bound)));
    }
}
