package com.sonmar.sql.binder;

import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OutputColumn;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.StatementNode;
import com.sonmar.sql.syntax.StatementNode.CallNode;
import com.sonmar.sql.syntax.StatementNode.CopyFromNode;
import com.sonmar.sql.syntax.StatementNode.CopyToNode;
import com.sonmar.sql.syntax.StatementNode.CreateTableNode;
import com.sonmar.sql.syntax.StatementNode.DeleteNode;
import com.sonmar.sql.syntax.StatementNode.InsertNode;
import com.sonmar.sql.syntax.StatementNode.UpdateNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves a statement's names and types, and builds its optimized plan. */
public final class StatementBinder {
    private final BindContext context;
    private final DataStatement statement;

    private StatementBinder(BindContext context, DataStatement statement) {
        this.context = context;
        this.statement = statement;
    }

    /** The plan of a statement with a shape has {@link LiteralSlots} instead of the shape's literals. */
    public static BoundStatement bind(DataStatement statement, TableLookup tables, List<DataType> parameterTypes) {
        return bind(statement, tables, parameterTypes, null);
    }

    /** Binds a statement whose {@code timestamptz} literals are in {@code literalTimeZone}, or if null in the zone of each execution. */
    public static BoundStatement bind(
            DataStatement statement,
            TableLookup tables,
            List<DataType> parameterTypes,
            @Nullable String literalTimeZone) {
        BindContext context = new BindContext(statement, tables, parameterTypes, literalTimeZone);
        return new StatementBinder(context, statement).bindStatement(statement.syntax());
    }

    /** Binds the query {@code sql} of a new view, whose names are in the search path of {@code tables}. */
    public static BoundStatement.Query bindNewView(String sql, TableLookup tables) {
        DataStatement query = SqlParser.parseViewQuery(sql);
        BindContext context = new BindContext(query, tables, List.of());
        context.getNamedRelations().markDefinition();
        return (BoundStatement.Query) new StatementBinder(context, query).bindStatement(query.syntax());
    }

    /** Binds a query of {@code view}. If it {@code omitsWholeRows}, a relation's row, as a value, has no column. */
    public static BoundStatement.Query bindView(View view, TableLookup tables, boolean omitsWholeRows) {
        String sql = "TABLE target";
        DataStatement query = SqlParser.parseViewQuery(sql);
        BindContext context = new BindContext(query, tables, List.of());
        if (omitsWholeRows) {
            context.getNamedRelations().omitWholeRows();
        }
        Map<String, Source> sources = Map.of("target", Source.create(view.id(), view.columns()));
        return new StatementBinder(context, query)
                .planQuery(context.getNamedRelations().bindViewText(context, sql, sources, view.timeZone(), null));
    }

    /** Throws unless {@code value}, whose names are in the search path of {@code tables}, is a valid default of {@code column}. */
    public static void checkNewDefault(Column column, ColumnDefault value, TableLookup tables) {
        BindContext context = ExpressionDefinitions.createDefiningContext(tables);
        context.getNamedRelations().bindDefault(context, column, value, null);
    }

    /** Like {@link #checkPolicy}, for a {@code condition} whose names are in the search path of {@code tables}. */
    public static void checkNewPolicy(TableDefinition table, RowPolicy.Condition condition, TableLookup tables) {
        PolicyBinder.createForScan(ExpressionDefinitions.createDefiningContext(tables), table)
                .bindCondition(condition, null);
    }

    /** Throws unless {@code condition} is a valid row policy of {@code table}. */
    public static void checkPolicy(TableDefinition table, RowPolicy.Condition condition, TableLookup tables) {
        PolicyBinder.createForScan(ExpressionDefinitions.createContext(tables), table)
                .bindCondition(condition, null);
    }

    private BoundStatement bindStatement(StatementNode syntax) {
        return switch (syntax) {
            case StatementNode.UnparsedQuery(String text) ->
                bindStatement(((DataStatement) SqlParser.parse(text).getFirst()).syntax());
            case QueryNode query -> bindQuery(query);
            case InsertNode _, UpdateNode _, DeleteNode _ -> bindWrite(syntax, List.of());
            case StatementNode.ReturningNode returning -> bindWrite(returning.write(), returning.items());
            case StatementNode.MergeNode merge -> new MergeBinder(context, merge).bindMerge();
            case CopyFromNode copy -> new WriteBinder(context, List.of(), copy.table()).bindCopy(copy);
            case CopyToNode copy -> bindCopyTo(copy);
            case CreateTableNode create ->
                resolveNewName(new BoundStatement.CreateTable(
                        new CreateTableBinder(create).bind(), create.ifNotExists(), null, create.defaults()));
            case StatementNode.CreateTableAsNode create ->
                resolveNewName(CreateTableBinder.bindWithQuery(create, bindQuery(create.query())));
            case StatementNode.ExplainNode explain -> {
                BoundStatement.Query query = bindQuery(explain.query());
                yield new BoundStatement.Query(
                        new PlanNode.Explain(query.plan(), explain.analyzes()),
                        List.of(new OutputColumn("QUERY PLAN", DataType.TEXT)),
                        query.parameters(),
                        query.cutHint());
            }
            case CallNode call -> bindCall(call.call());
        };
    }

    private BoundStatement bindWrite(StatementNode write, List<QueryBody.SelectItem> returnedItems) {
        ReturningBinder returning = new ReturningBinder(context, returnedItems);
        return switch (write) {
            case InsertNode insert ->
                new WriteBinder(context, insert.commonTables(), insert.table()).bindInsert(insert, returning);
            case UpdateNode update ->
                new WriteBinder(context, update.commonTables(), update.table()).bindUpdate(update, returning);
            case DeleteNode delete ->
                new WriteBinder(context, delete.commonTables(), delete.table()).bindDelete(delete, returning);
            default ->
                throw new IllegalArgumentException(
                        "not a write: " + write.getClass().getSimpleName());
        };
    }

    private BoundStatement bindCopyTo(CopyToNode copy) {
        BoundStatement.Query query = bindQuery(copy.query());
        CopyOptions options = CopyOptionsBinder.bind(copy.options());
        if (options.format() != CopyOptions.Format.PARQUET) {
            return new BoundStatement.CopyTo(query, options);
        }
        CreateTableBinder.checkColumnCount(query.columns().size());
        Set<String> names = new HashSet<>();
        for (OutputColumn column : query.columns()) {
            if (!names.add(column.name())) {
                throw CreateTableBinder.createDuplicateColumnError(new Identifier(0, column.name()));
            }
        }
        return new BoundStatement.CopyTo(CreateTableBinder.deriveNumericTypes(query), options);
    }

    private BoundStatement resolveNewName(BoundStatement.CreateTable create) {
        String name = context.getNamedRelations().resolveNewName(create.table().name());
        return new BoundStatement.CreateTable(
                create.table().withIdentity(0, name), create.ifNotExists(), create.query(), create.defaults());
    }

    private BoundStatement.Query bindQuery(QueryNode node) {
        return planQuery(new QueryBinder(Environment.of(context, statement.unhintedRanges())).bindResolved(node));
    }

    private BoundStatement.Query planQuery(BoundQuery bound) {
        BoundQuery query = new BoundQuery(
                bound.input(),
                bound.names(),
                Plans.rewriteAll(bound.outputs(), context.getCoercions()::resolveOidAlias));
        List<OutputColumn> columns = IntStream.range(0, query.names().size())
                .mapToObj(index -> new OutputColumn(
                        query.names().get(index), query.outputs().get(index).type()))
                .toList();
        PlanNode plan = query.toRelation().toPlan();
        return new BoundStatement.Query(
                columns.isEmpty() ? new PlanNode.Project(plan, List.of()) : plan,
                columns,
                context.getParameters().build(),
                statement.cutHint());
    }

    private BoundStatement bindCall(ExpressionNode.FunctionCall call) {
        ExpressionBinder binder = new ExpressionBinder(Environment.of(context), Scope.EMPTY, Clause.CALL);
        List<Expression> arguments = Plans.rewriteAll(
                binder.bindAll(call.arguments()),
                argument ->
                        VolatileCallBinder.bindExpression(context.getCoercions().resolveUnknown(argument), List.of()));
        return new BoundStatement.Call(
                call.name(), arguments, context.getParameters().build());
    }
}
