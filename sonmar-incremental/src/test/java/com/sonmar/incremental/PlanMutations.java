package com.sonmar.incremental;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the plans that differ from a plan in one node or field. It finds the fields by reflection, so it covers new ones too. */
final class PlanMutations {
    private static final List<List<String>> FUNCTION_FAMILIES = List.of(
            List.of("<", ">=", "=", "<>", ">"),
            List.of("min", "max"),
            List.of("lag", "lead"),
            List.of("row_number", "rank", "dense_rank"));

    private PlanMutations() {}

    static List<PlanNode> listMutants(PlanNode plan) {
        return mutateValue(plan, List.of()).map(PlanNode.class::cast).distinct().toList();
    }

    /** {@code columns} are those that an expression in {@code value} can read. */
    private static Stream<?> mutateValue(Object value, List<Expression> columns) {
        Stream<?> mutants = switch (value) {
            case null -> Stream.of();
            case TableDefinition _, DataType _, Expression.CastContext _, Expression.LogicalOperator _ -> Stream.of();
            case Boolean flag -> Stream.of(!flag);
            case Enum<?> constant -> Stream.of(constant.getDeclaringClass().getEnumConstants());
            case String name ->
                FUNCTION_FAMILIES.stream()
                        .filter(family -> family.contains(name))
                        .flatMap(List::stream);
            case Value(DataType type, Object object) ->
                object instanceof Long number
                        ? Stream.of(new Value(
                                type, number + (TimeGranules.isTimestamp(type) ? 20 * TableFixture.SECOND : 1)))
                        : Stream.of();
            case List<?> elements -> mutateElements(elements, columns);
            case PlanNode node -> mutateNode(node);
            case Expression expression ->
                Stream.concat(
                        Stream.concat(columns.stream(), streamSubexpressions(expression))
                                .filter(other -> other.type().equals(expression.type())),
                        mutateComponents((Record) expression, columns));
            case Record record -> mutateComponents(record, columns);
            default -> Stream.of();
        };
        return mutants.filter(mutant -> !mutant.equals(value));
    }

    /** Removes {@code node}, puts DISTINCT above it, or changes a field. */
    private static Stream<?> mutateNode(PlanNode node) {
        List<DataType> inputTypes = Plans.getInputs(node).stream()
                .flatMap(input -> input.getOutputTypes().stream())
                .toList();
        return Stream.of(
                        Plans.getInputs(node).stream(),
                        Stream.of(new PlanNode.Aggregate(node, Plans.getColumns(node), List.of())),
                        mutateComponents((Record) node, ColumnMapping.createReferences(inputTypes, 0)))
                .flatMap(mutants -> mutants)
                .filter(mutant -> ((PlanNode) mutant).getOutputTypes().equals(node.getOutputTypes()));
    }

    private static Stream<Expression> streamSubexpressions(Expression expression) {
        return Expressions.getChildren(expression).stream()
                .flatMap(child -> Stream.concat(Stream.of(child), streamSubexpressions(child)));
    }

    private static Stream<List<Object>> mutateElements(List<?> elements, List<Expression> columns) {
        return IntStream.range(0, elements.size())
                .boxed()
                .flatMap(index -> mutateValue(elements.get(index), columns).map(mutant -> {
                    List<Object> copy = new ArrayList<>(elements);
                    copy.set(index, mutant);
                    return copy;
                }));
    }

    private static Stream<Object> mutateComponents(Record record, List<Expression> columns) {
        RecordComponent[] components = record.getClass().getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            List<Object> values = new ArrayList<>();
            for (RecordComponent component : components) {
                values.add(component.getAccessor().invoke(record));
            }
            List<Object> mutants = new ArrayList<>();
            for (List<Object> mutated : mutateElements(values, columns).toList()) {
                mutants.add(record.getClass().getConstructor(types).newInstance(mutated.toArray()));
            }
            return mutants.stream();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot copy " + record, e);
        }
    }
}
