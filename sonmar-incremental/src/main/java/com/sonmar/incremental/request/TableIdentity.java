package com.sonmar.incremental.request;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the definitions of a table must share for its views and segments to outlive an ALTER TABLE. Those name each other column
 * by its field ID and type.
 *
 * @param keyColumns the time column and those of the keys, without their names and nullability
 */
public record TableIdentity(long tableId, long truncateVersion, List<Column> keyColumns) {
    public static TableIdentity of(TableDefinition table) {
        return new TableIdentity(
                table.id(),
                table.truncateVersion(),
                Stream.of(
                                Stream.ofNullable(table.timeColumn()),
                                table.primaryKey().stream(),
                                table.bucketKey().stream())
                        .flatMap(Function.identity())
                        .map(table.columns()::get)
                        .map(column -> new Column(column.id(), "", column.type(), true))
                        .toList());
    }
}
