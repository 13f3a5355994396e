package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The format codes of a Bind message: none for all text, one for all values, or one per value. */
record Formats(List<Boolean> binaryFlags) {
    static final Formats TEXT = new Formats(List.of());

    static Formats read(MessageBody body) {
        int count = body.readUnsignedShort();
        List<Boolean> binaryFlags = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            int code = body.readUnsignedShort();
            if (code > 1) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("unsupported format code: %d", code);
            }
            binaryFlags.add(code == 1);
        }
        return new Formats(binaryFlags);
    }

    void requireValueCount(int valueCount, String valueKind) {
        if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
            throw SqlState.PROTOCOL_VIOLATION.toException(
                    "bind message has %d format codes for %d %s", binaryFlags.size(), valueCount, valueKind);
        }
    }

    boolean isBinary(int index) {
        return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
    }
}
