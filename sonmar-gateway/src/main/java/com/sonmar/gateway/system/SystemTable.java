package com.sonmar.gateway.system;

import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A read-only table whose rows the gateway computes once for each statement that reads it.
 *
 * @param <T> the object from which one row is computed
 */
public final class SystemTable<T> {
    private final String qualifiedName;
    private final Function<SystemContext, ? extends Collection<T>> rowSource;
    private final List<Column> columns = new ArrayList<>();
    private final List<Function<T, @Nullable Object>> accessors = new ArrayList<>();

    /** {@code rowSource} runs on the session's thread and may block. */
    public SystemTable(String qualifiedName, Function<SystemContext, ? extends Collection<T>> rowSource) {
        this.qualifiedName = qualifiedName;
        this.rowSource = rowSource;
    }

    /**
     * Appends a column. {@code accessor} returns null, a Boolean, a Number, an Instant, a Duration, a Collection of
     * those for an array, or for a text column any object, of which {@code toString} is the value.
     */
    public SystemTable<T> addColumn(String name, DataType type, Function<T, @Nullable Object> accessor) {
        columns.add(new Column(columns.size() + 1, name, type, true));
        accessors.add(accessor);
        return this;
    }

    public String getQualifiedName() {
        return qualifiedName;
    }

    public List<Column> getColumns() {
        return Collections.unmodifiableList(columns);
    }

    /** Reads the rows, and returns their plan for a given test of which column indexes are needed. The other columns are NULL. */
    Function<IntPredicate, PlanNode> readRows(SystemContext context) {
        Collection<T> sources = rowSource.apply(context);
        return isNeeded -> {
            // With one constant for each column, the cost of rewriting a plan does not grow with the row count.
            List<Expression> arrays = new ArrayList<>();
            for (Column column : columns) {
                DataType type = DataType.ofArray(column.type());
                List<?> values = isNeeded.test(arrays.size())
                        ? sources.stream().map(accessors.get(arrays.size())).toList()
                        : Collections.nCopies(arrays.isEmpty() ? sources.size() : 0, null);
                arrays.add(new Expression.Constant(new Value(type, toBoxedValue(values, type))));
            }
            return new PlanNode.TableFunction(
                    "unnest", arrays, columns.stream().map(Column::type).toList());
        };
    }

    private static @Nullable Object toBoxedValue(@Nullable Object value, DataType type) {
        if (value == null) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value ? 1L : 0L;
            case SMALLINT, INTEGER, BIGINT, OID -> ((Number) value).longValue();
            case REAL, DOUBLE -> ((Number) value).doubleValue();
            case TIMESTAMPTZ -> ChronoUnit.MICROS.between(Instant.EPOCH, (Instant) value);
            case INTERVAL -> new Interval(0, 0, TimeUnit.MICROSECONDS.convert((Duration) value));
            case TEXT, VARCHAR -> ByteString.ofUtf8(value.toString());
            case ARRAY ->
                ((Collection<?>) value)
                        .stream()
                                .<@Nullable Object>map(
                                        element -> toBoxedValue(element, Objects.requireNonNull(type.elementType())))
                                .toList();
            default -> throw new IllegalArgumentException("a system table cannot have a column of type " + type);
        };
    }
}
