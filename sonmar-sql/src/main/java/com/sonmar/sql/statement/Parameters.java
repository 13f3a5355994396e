package com.sonmar.sql.statement;

import com.sonmar.common.type.DataType;
import java.util.List;

/**
 * The values that replace a bound statement's {@code Expression.Parameter}s: first the client's, then the session's.
 *
 * @param types the declared or inferred type of each {@code $n}
 * @param sessionValues parameter {@code types.size() + i} is {@code sessionValues.get(i)}
 */
public record Parameters(List<DataType> types, List<SessionValue> sessionValues) {
    public static final Parameters NONE = new Parameters(List.of(), List.of());
}
