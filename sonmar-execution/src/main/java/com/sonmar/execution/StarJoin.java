package com.sonmar.execution;

import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.PlanNode;
import java.util.List;

/**
 * The input of an aggregation as a driver and the steps of a {@link DerivedPlan}. Every other large input is joined to the driver by
 * an equality, and has a view of its own. Small inputs that are joined only to the driver's table rows become a part of it.
 *
 * @param driverLeaf its keys are those of the driver's partitions
 * @param steps if the driver is table rows, the {@link DerivedPlan.MirroredSide#driverKeys} read its columns
 * @param mirroredSides by input index, less 1
 * @param aggregation over the columns of the driver and of the steps' sides
 */
record StarJoin(
        PlanNode driver,
        ViewLeaf driverLeaf,
        List<DerivedPlan.Step> steps,
        List<Side> mirroredSides,
        List<PlanNode> constantSides,
        FragmentOutput.PartialAggregate aggregation) {
    record Side(PlanNode plan, ViewLeaf leaf) {}
}
