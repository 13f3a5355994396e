package com.sonmar.archive.parquet;

import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/** Reads a page header, and names an encoding that this release does not know. Thrift alone reports that as a missing field. */
final class EncodingCheck extends TCompactProtocol {
    private static final int DATA_PAGE_FIELD = 5;
    private static final int DICTIONARY_PAGE_FIELD = 7;
    private static final int DATA_PAGE_V2_FIELD = 8;
    private static final int ENCODING_FIELD = 2;
    private static final int V2_ENCODING_FIELD = 4;

    /** The page header's only struct, which follows its numbers, and the current field within it. */
    private int structField;

    private int currentField;

    private EncodingCheck(InputStream input) throws TTransportException {
        super(new TIOStreamTransport(input));
    }

    static PageHeader readPageHeader(InputStream input) throws IOException {
        try {
            PageHeader header = new PageHeader();
            header.read(new EncodingCheck(input));
            return header;
        } catch (TException e) {
            throw new IOException("malformed page header: " + e.getMessage(), e);
        }
    }

    @Override
    public TField readFieldBegin() throws TException {
        TField field = super.readFieldBegin();
        currentField = field.id;
        if (structField == 0 && field.id >= DATA_PAGE_FIELD) {
            structField = field.id;
        }
        return field;
    }

    @Override
    public int readI32() throws TException {
        int value = super.readI32();
        boolean isEncoding = switch (structField) {
            case DATA_PAGE_FIELD, DICTIONARY_PAGE_FIELD -> currentField == ENCODING_FIELD;
            case DATA_PAGE_V2_FIELD -> currentField == V2_ENCODING_FIELD;
            default -> false;
        };
        if (isEncoding && Encoding.findByValue(value) == null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the Parquet encoding with the number %d is not supported; write the file with another, such as PLAIN",
                    value);
        }
        return value;
    }
}
