package com.sonmar.execution.fragment;

import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.List;

/**
 * The part of a query that runs beside the scan of one table. The batches of the scan pass through {@code stages} into
 * {@code output}. Its expressions contain no parameters, and their constants are folded.
 *
 * @param columns the scan columns, as in {@link PlanNode.Scan}; may be empty
 */
public record Fragment(
        TableDefinition table,
        List<Integer> columns,
        ScanBounds bounds,
        EvaluationContext context,
        List<Stage> stages,
        FragmentOutput output)
        implements WorkerTask {}
