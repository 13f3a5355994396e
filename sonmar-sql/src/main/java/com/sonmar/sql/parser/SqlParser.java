package com.sonmar.sql.parser;

import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;

/** Parses PostgreSQL's dialect. */
public final class SqlParser {
    private SqlParser() {}

    /** Returns the statements of {@code text}; none if it has only comments and semicolons. */
    public static List<Statement> parse(String text) {
        throw SqlException.forUnsupported(0, "SQL");
    }
}
