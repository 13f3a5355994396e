package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode.Option;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the names of COPY's options. */
final class CopyOptionsBinder {
    private CopyOptionsBinder() {}

    static CopyOptions bind(List<Option> options) {
        Map<String, String> values = new HashMap<>();
        for (Option option : options) {
            if (!CopyOptions.NAMES.contains(option.name())) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, option.offset(), "option \"%s\" not recognized", option.name());
            }
            if (values.put(option.name(), option.value()) != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        option.offset(),
                        "conflicting or redundant option \"%s\"",
                        option.name());
            }
        }
        return CopyOptions.parse(values);
    }
}
