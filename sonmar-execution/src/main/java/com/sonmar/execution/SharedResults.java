package com.sonmar.execution;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates equal subplans of one query, such as the references to a WITH query, once. It is thread-safe. */
final class SharedResults {
    private final Map<PlanNode, Entry> entries = new ConcurrentHashMap<>();

    private static final class Entry {
        private final ReentrantLock lock = new ReentrantLock();
        private @Nullable PipelineRelation rows;
    }

    /** A failure is not shared, because it may be the cancellation of one caller only. */
    PipelineRelation getOrEvaluate(PlanNode plan, Supplier<PipelineRelation> evaluator) {
        if (Plans.containsNode(plan, PlanNode.Evaluated.class::isInstance)) {
            return evaluator.get();
        }
        Entry entry = entries.computeIfAbsent(plan, _ -> new Entry());
        try {
            entry.lock.lockInterruptibly();
        } catch (InterruptedException error) {
            throw Futures.toCancellation(error);
        }
        try {
            if (entry.rows == null) {
                entry.rows = evaluator.get();
            }
            return entry.rows;
        } finally {
            entry.lock.unlock();
        }
    }
}
