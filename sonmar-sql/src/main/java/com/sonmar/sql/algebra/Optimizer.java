package com.sonmar.sql.algebra;

import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelRule;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.tools.RelBuilderFactory;

/** Applies the Calcite rules that only move predicates and columns. See journal/sql-planning.md. */
final class Optimizer {
    private static final RelBuilderFactory BUILDERS = RelBuilder.proto(RelBuilder.Config.DEFAULT
            .withSimplify(false)
            .withSimplifyValues(false)
            .withAggregateUnique(true));
    private static final HepProgram PUSH_PREDICATES = createProgram(
            CoreRules.FILTER_INTO_JOIN,
            CoreRules.JOIN_CONDITION_PUSH,
            CoreRules.FILTER_PROJECT_TRANSPOSE,
            CoreRules.FILTER_SET_OP_TRANSPOSE,
            CoreRules.FILTER_AGGREGATE_TRANSPOSE,
            CoreRules.FILTER_MERGE,
            CoreRules.PROJECT_MERGE);

    private Optimizer() {}

    static RelNode pushPredicates(RelNode root) {
        HepPlanner planner = new HepPlanner(PUSH_PREDICATES);
        planner.setRoot(root);
        return planner.findBestExp();
    }

    static RelNode pruneColumns(RelNode root) {
        return new ColumnPruner(BUILDERS.create(root.getCluster(), null)).trim(root);
    }

    private static HepProgram createProgram(RelRule<?>... rules) {
        List<RelOptRule> configured = Stream.of(rules)
                .map(rule -> rule.config.withRelBuilderFactory(BUILDERS).toRule())
                .toList();
        return HepProgram.builder().addRuleCollection(configured).build();
    }
}
