package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.Value;
import java.util.List;

/** Evaluates the table functions that the executor does not implement, such as {@code sonmar.cut_offsets}. */
@FunctionalInterface
public interface TableFunctionResolver {
    /** Returns the rows of a call, in a repeatable order. */
    List<Batch> evaluate(String function, List<Value> arguments);
}
