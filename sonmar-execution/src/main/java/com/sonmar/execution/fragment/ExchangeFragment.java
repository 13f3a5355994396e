package com.sonmar.execution.fragment;

import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.List;

/** A task whose input is {@code columns} of the output of {@code operator}, for each hash partition of earlier tasks' rows. */
public record ExchangeFragment(
        PartitionOperator operator,
        List<Integer> columns,
        EvaluationContext context,
        List<Stage> stages,
        FragmentOutput output)
        implements WorkerTask {}
