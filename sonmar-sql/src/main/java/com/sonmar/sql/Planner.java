package com.sonmar.sql;

import com.sonmar.common.type.DataType;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;

/** Binds and optimizes statements, and caches their plans by shape. It is thread-safe; a gateway has one. */
public final class Planner {
    /**
     * Plans a statement. A {@link Command} is returned unchanged.
     *
     * @param parameterTypes the types that the client declared; a missing or UNKNOWN one is inferred
     */
    public BoundStatement plan(Statement statement, TableLookup tables, List<DataType> parameterTypes) {
        if (statement instanceof Command command) {
            return command;
        }
        throw SqlException.forUnsupported(0, "planning");
    }
}
