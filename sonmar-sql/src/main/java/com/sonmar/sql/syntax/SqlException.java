package com.sonmar.sql.syntax;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An error at a position in the SQL text. */
public final class SqlException extends SonmarException {
    private static final long serialVersionUID = 1L;

    private final int offset;

    public SqlException(SqlState state, int offset, String format, @Nullable Object... arguments) {
        super(state, String.format(Locale.ROOT, format, arguments));
        this.offset = offset;
    }

    /** Returns the error for valid PostgreSQL that is not implemented. */
    public static SqlException forUnsupported(int offset, String feature) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, offset, "%s is not supported", feature);
    }

    /** Returns the protocol's error position in the parsed {@code text}: in code points, from 1. */
    public int getPosition(String text) {
        return text.codePointCount(0, Math.min(offset, text.length())) + 1;
    }
}
