package com.sonmar.gateway.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.common.type.DataType;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.sql.Defaults;
import com.sonmar.sql.Policies;
import com.sonmar.sql.Views;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.binder.ViewDefinition;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaEditorTest {
    private final CatalogDraft draft = new CatalogDraft(Catalog.EMPTY, new SystemTables());

    @Test
    void replacesAViewWhoseTypeAnEarlierReleaseDerived() {
        String sql = "SELECT extract(epoch FROM now()) AS seconds";
        List<Column> storedColumns = List.of(new Column(1, "seconds", DataType.ofNumeric(18, 6), true));
        draft.applyEdit(CatalogEdit.forObject(new View(1, "clock", sql, storedColumns, Map.of(), null, null)));

        assertThatThrownBy(() -> replaceView("SELECT 1 AS seconds")).hasMessageContaining("change the type");
        replaceView(sql);

        assertThat(draft.getCatalog().findView("clock").orElseThrow().columns())
                .extracting(Column::type)
                .containsExactly(DataType.ofNumeric(19, 6));
    }

    @Test
    void keepsThePoliciesOfADroppedTableOnlyWhileItHasAGrant() {
        for (long id = 1; id <= 3; id++) {
            createTable(id, "t" + id);
            draft.applyEdit(CatalogEdit.forObject(
                    new RelationAccess(id, 10, Set.of(AccessOption.ROW_SECURITY), List.of(), null)));
        }
        draft.applyEdit(CatalogEdit.forObject(new Account(10, "ann", null, false, Map.of(1L, Set.of(Privilege.READ)))));

        draft.dropRelation(1);
        draft.dropRelation(2);
        assertThat(draft.getCatalog().listStoredAccesses())
                .map(RelationAccess::relationId)
                .containsExactlyInAnyOrder(1L, 3L);

        draft.applyEdit(CatalogEdit.forRemoval(10));
        draft.dropRelation(3);
        assertThat(draft.getCatalog().listStoredAccesses()).isEmpty();
    }

    /** Release 0.4.0 recorded no source for the qualifier of a column. */
    @Test
    void bindsTheSchemaQualifiedColumnsOfAnEarlierRelease() {
        draft.applyEdit(CatalogEdit.forObject(new Schema(10, "mart", Account.ADMIN_ID)));
        draft.applyEdit(CatalogEdit.forObject(new Schema(11, "staging", Account.ADMIN_ID)));
        TableDefinition orders = createTable(1, "mart.orders");
        Map<String, Source> sources =
                Map.of("orders", Source.create(createTable(2, "staging.orders").id(), orders.columns()));
        Function<String, ThrowingCallable> checkPolicy = subquery -> () -> Policies.checkCondition(
                orders,
                new RowPolicy.Condition(
                        "mart.orders.id IN (" + subquery + ")", "orders", Map.of(1, "id"), sources, "UTC"),
                draft.getLookup());

        assertThatCode(checkPolicy.apply("SELECT staging.orders.id FROM orders"))
                .doesNotThrowAnyException();
        assertThatThrownBy(checkPolicy.apply("SELECT id FROM (TABLE orders) orders WHERE id = mart.orders.id"))
                .hasMessageContaining("a subquery that reads the row");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void checksEachDependentViewForACycleOnce() {
        replaceView("SELECT 1 AS n");
        for (long id = 2; id < 80; id++) {
            Map<String, Source> sources =
                    Map.of("a", new Source(id - 1, Map.of()), "b", new Source(Math.max(1, id - 2), Map.of()));
            draft.applyEdit(CatalogEdit.forObject(new View(id, "v" + id, "SELECT", List.of(), sources, null, null)));
        }

        replaceView("SELECT 2 AS n");

        assertThatThrownBy(() -> replaceView("SELECT 3 AS n FROM v79")).hasMessageContaining("would depend on itself");
    }

    @Test
    void regclassLiteralOfAnEarlierReleaseIgnoresTheSearchPath() {
        draft.applyEdit(CatalogEdit.forObject(new Schema(10, "east", Account.ADMIN_ID)));
        draft.applyEdit(CatalogEdit.forObject(new Schema(11, "west", Account.ADMIN_ID)));
        draft.setSearchPath(new SearchPath(List.of("west"), Schema.TEMPORARY_ALIAS));
        createTable(1, "east.origin");
        List<Column> columns = List.of(new Column(1, "id", DataType.BIGINT, true));
        View view =
                new View(2, "stored", "SELECT 'origin'::regclass::oid::bigint AS id", columns, Map.of(), "UTC", null);
        draft.applyEdit(CatalogEdit.forObject(view));

        assertThat(ViewDefinition.formatQuery(view, draft.getLookup())).contains("'east.origin'");

        createTable(3, "west.origin");
        assertThatThrownBy(() -> Views.planView(view, draft.getLookup())).hasMessageContaining("several schemas");
        assertThat(Policies.defineCondition(
                                createTable(4, "orders"), "id = 'origin'::regclass::oid::int", "UTC", draft.getLookup())
                        .sources()
                        .values())
                .extracting(Source::relationId)
                .containsExactly(3L);
    }

    @Test
    void storedRegclassLiteralOfAnIndexDependsOnItsTable() {
        draft.applyEdit(CatalogEdit.forObject(new Schema(10, "east", Account.ADMIN_ID)));
        List<Column> columns = List.of(new Column(1, "id", DataType.INTEGER, false));
        TableDefinition table = new TableDefinition(1, "east.orders", columns, List.of(0), 1, List.of(0), null);
        new SchemaEditor(draft, List::of, _ -> {}).createTable(table, false, Map.of());
        draft.setSearchPath(new SearchPath(List.of("east", "public"), Schema.TEMPORARY_ALIAS));
        View view = Views.defineView(
                "keys", List.of(), "SELECT 'orders_pkey'::regclass::oid::bigint AS id", "UTC", draft.getLookup());

        draft.setSearchPath(SearchPath.DEFAULT);

        assertThat(view.dependsOn(1)).isTrue();
        assertThat(ViewDefinition.formatQuery(view, draft.getLookup())).contains("'east.orders_pkey'");
        assertThat(ViewDefinition.findGroupedKeyTables(view, draft.getLookup())).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "public.missing", "absent.orders", "orders_pkey"})
    void refusesToStoreARegclassLiteralThatNamesNoRelation(String name) {
        TableDefinition table = createTable(1, "orders");
        String oid = "'" + name + "'::regclass::oid::int";
        String message = "relation \"" + name + "\" does not exist";

        assertThatThrownBy(() -> replaceView("SELECT " + oid)).hasMessage(message);
        assertThatThrownBy(() -> Policies.defineCondition(table, "id = " + oid, "UTC", draft.getLookup()))
                .hasMessage(message);
        assertThatThrownBy(() -> Defaults.defineDefault(
                        table.columns().getFirst(), new ColumnDefault(oid, "UTC"), draft.getLookup()))
                .hasMessage(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"current_user", "session_user", "current_setting('application_name')"})
    void materializedViewOfAnEarlierReleaseDependsOnNoSession(String sessionValue) {
        SchemaEditor editor = new SchemaEditor(draft, List::of, _ -> {});
        List<Column> columns = List.of(new Column(1, "t", DataType.TIMESTAMPTZ, false));
        editor.createTable(new TableDefinition(1, "events", columns, List.of(), 1, List.of(), 0), false, Map.of());
        String sql = "SELECT %s AS reader, count(*) FROM events";
        editor.applyCommand(new SchemaCommand.CreateMaterializedView(
                new SchemaCommand.CreateView("totals", false, List.of(), sql.formatted("text 'ann'"), "UTC"), false));
        View view = draft.getCatalog().findView("totals").orElseThrow();
        View stored = new View(
                view.id(),
                view.name(),
                sql.formatted(sessionValue),
                view.columns(),
                view.sources(),
                view.timeZone(),
                view.summary());
        draft.applyEdit(CatalogEdit.forObject(stored));

        assertThatThrownBy(() -> StatementBinder.bindView(stored, draft.getLookup(), false))
                .hasMessageContaining("materialized view \"totals\" depends on the session");
        assertThatCode(() -> Views.planView(stored, draft.getLookup())).doesNotThrowAnyException();
    }

    private TableDefinition createTable(long id, String name) {
        TableDefinition table = new TableDefinition(
                id, name, List.of(new Column(1, "id", DataType.INTEGER, true)), List.of(), 1, List.of(), null);
        new SchemaEditor(draft, List::of, _ -> {}).createTable(table, false, Map.of());
        return table;
    }

    private void replaceView(String sql) {
        new SchemaEditor(draft, List::of, _ -> {})
                .applyCommand(new SchemaCommand.CreateView("clock", true, List.of(), sql, null));
    }
}
