package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * At least half of the operations of each type succeed, and no type stalls for longer than {@code recoveryTimeout}. A
 * cluster that refuses everything would satisfy all other checkers.
 */
record ProgressChecker(Duration recoveryTimeout) implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        for (Operation.Type type : Operation.Type.values()) {
            List<Operation> operations = history.operations().stream()
                    .filter(operation -> operation.type() == type)
                    .toList();
            long successCount =
                    operations.stream().filter(Operation::isSuccessful).count();
            if (successCount == 0 || successCount * 2 < operations.size()) {
                violations.accept("only %d of %d operations of type %s succeeded"
                        .formatted(successCount, operations.size(), type));
                continue;
            }
            Duration stall = history.computeLongestStall(type, history.computeLoadInterval());
            if (stall.compareTo(recoveryTimeout) > 0) {
                violations.accept("operations of type %s stalled for %d ms".formatted(type, stall.toMillis()));
            }
        }
    }
}
