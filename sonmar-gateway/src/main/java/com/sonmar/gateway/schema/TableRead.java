package com.sonmar.gateway.schema;

import com.sonmar.union.Cut;

/**
 * The earliest read of a table by a transaction or message.
 *
 * @param isRetried whether an earlier attempt has made the read, which this one does not repeat
 * @param isUncopied whether even the table's rows at {@code cut} were not read, as when it has taken the name of the table that was
 * @param rowCountOffset the rows that an earlier attempt has appended after {@code cut}, minus those that this one has appended before it
 */
public record TableRead(Cut cut, boolean isRetried, boolean isUncopied, long rowCountOffset) {}
