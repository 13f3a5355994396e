package com.sonmar.functions.resolve;

import com.sonmar.functions.expression.EvaluationContext;

/** What the value of an expression depends on beside its input, from least to most. */
public enum Volatility {
    IMMUTABLE,
    /** The {@link EvaluationContext}. */
    STABLE,
    /** Must be evaluated for each row, and never folded or cached. */
    VOLATILE
}
