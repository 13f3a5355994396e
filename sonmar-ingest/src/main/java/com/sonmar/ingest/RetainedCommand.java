package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.format.InputFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command that a transaction evaluates twice. A load's input is recorded while it is read for the first time. */
public final class RetainedCommand {
    private static final long COMMAND_BYTES = 512;
    private static final long NODE_BYTES = 96;

    private final WriteCommand command;

    RetainedCommand(WriteCommand command, WriteMemoryPool.Reservation memory) {
        if (command instanceof WriteCommand.Load load) {
            this.command = new WriteCommand.Load(load.table(), load.format(), new RecordedInput(load.input(), memory));
        } else {
            this.command = command;
            memory.reserve(COMMAND_BYTES + estimatePlanBytes(StatementRows.getSource(command)));
        }
    }

    /** Returns the command for the first evaluation. */
    public WriteCommand getCommand() {
        return command;
    }

    /** Returns the command for the second evaluation, after the first one has succeeded. */
    public WriteCommand replayCommand() {
        return command instanceof WriteCommand.Load(TableDefinition table, InputFormat format, RecordedInput input)
                ? new WriteCommand.Load(table, format, input.replayInput())
                : command;
    }

    private static long estimatePlanBytes(PlanNode plan) {
        return NODE_BYTES
                + Plans.getExpressions(plan).stream()
                        .mapToLong(RetainedCommand::estimateExpressionBytes)
                        .sum()
                + Plans.getInputs(plan).stream()
                        .mapToLong(RetainedCommand::estimatePlanBytes)
                        .sum();
    }

    private static long estimateExpressionBytes(Expression expression) {
        return expression instanceof Expression.Constant constant
                ? estimateValueBytes(constant.value().object())
                : NODE_BYTES
                        + Expressions.getChildren(expression).stream()
                                .mapToLong(RetainedCommand::estimateExpressionBytes)
                                .sum();
    }

    private static long estimateValueBytes(@Nullable Object value) {
        return NODE_BYTES
                + switch (value) {
                    case ByteString text -> text.bytes().length;
                    case List<?> elements ->
                        elements.stream()
                                .mapToLong(RetainedCommand::estimateValueBytes)
                                .sum();
                    case null, default -> 0;
                };
    }
}
