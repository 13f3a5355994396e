package com.sonmar.incremental.plan;

import com.sonmar.common.schema.ScanBounds;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import java.util.NavigableSet;

/**
 * A fragment as a read of a cube. Each row of states, with the start of its time slice as the first column, passes
 * through {@code stages}; {@code outputs} are then partial states of the fragment's own aggregation.
 *
 * @param breakpoints the times at which a comparison in the stages or outputs can change; no slice may span one
 * @param timeSteps the other expressions of the time, which is their column 0; each is constant within a minute
 * @param dimensionBounds which every needed row of states is within
 */
public record CubePlan(
        CubeDefinition cube,
        NavigableSet<Long> breakpoints,
        List<Expression> timeSteps,
        ScanBounds dimensionBounds,
        List<Stage> stages,
        List<Expression> outputs) {}
