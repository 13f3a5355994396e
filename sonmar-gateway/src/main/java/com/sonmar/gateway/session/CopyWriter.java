package com.sonmar.gateway.session;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.ByteOutput;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Encodes rows in the text, CSV or binary format of COPY TO. */
final class CopyWriter {
    private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000b";
    private static final String CONTROL_ESCAPES = "bfnrtv";
    private static final byte[] END_MARKER = {'\\', '.'};

    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final TextFormat textFormat;
    private final byte[] nullText;
    private final ByteOutput line = new ByteOutput();
    private final ByteOutput field = new ByteOutput();

    CopyWriter(List<ResultColumn> columns, CopyOptions options, String timeZone) {
        if (options.header() == CopyOptions.Header.MATCHED) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("cannot use \"match\" with HEADER in COPY TO");
        }
        this.columns = columns;
        this.options = options;
        textFormat = new TextFormat(timeZone);
        nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    }

    /** Sends every row of {@code batches} and returns their count. */
    long copyRows(BatchStream batches, Client client) {
        if (options.format() == CopyOptions.Format.PARQUET) {
            return new ParquetCopyWriter(columns).copyRows(batches, client);
        }
        Client.CopyOutput output = client.startCopyOut(options.format(), columns.size());
        if (options.isBinary()) {
            // Some clients expect the header, with no flags and no extension, in the first row's message.
            line.writeBytes(CopyOptions.BINARY_SIGNATURE.getBytes(StandardCharsets.ISO_8859_1));
            line.writeLong(0);
        } else if (options.header() == CopyOptions.Header.PRESENT) {
            for (int column = 0; column < columns.size(); column++) {
                startField(column);
                field.writeUtf8(columns.get(column).name());
                appendField();
            }
            sendLine(output);
        }
        long rowCount = 0;
        for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
            for (int row = 0; row < batch.rowCount(); row++) {
                if (options.isBinary()) {
                    appendBinaryRow(batch, row);
                } else {
                    appendRow(batch, row);
                }
                sendLine(output);
            }
            rowCount += batch.rowCount();
        }
        if (options.isBinary()) {
            line.writeShort(-1);
            sendLine(output);
        }
        output.finish();
        return rowCount;
    }

    private void appendBinaryRow(Batch batch, int row) {
        line.writeShort(columns.size());
        for (int column = 0; column < columns.size(); column++) {
            int lengthIndex = line.size();
            line.writeInt(-1);
            if (!batch.getColumn(column).isNull(row)) {
                BinaryFormat.write(columns.get(column).type(), batch.getColumn(column), row, line);
                line.setInt(lengthIndex, line.size() - lengthIndex - Integer.BYTES);
            }
        }
    }

    private void appendRow(Batch batch, int row) {
        for (int column = 0; column < columns.size(); column++) {
            startField(column);
            Vector vector = batch.getColumn(column);
            if (vector.isNull(row)) {
                line.writeBytes(nullText, 0, nullText.length);
            } else {
                textFormat.write(columns.get(column).type(), vector, row, field);
                appendField();
            }
        }
    }

    private void startField(int column) {
        if (column > 0) {
            line.writeByte(options.delimiter());
        }
        field.reset();
    }

    private void appendField() {
        if (options.format() == CopyOptions.Format.TEXT) {
            appendEscapedField();
        } else if (needsQuotes()) {
            appendQuotedField();
        } else {
            line.writeBytes(field.getBytes(), 0, field.size());
        }
    }

    private void appendEscapedField() {
        byte[] bytes = field.getBytes();
        for (int i = 0; i < field.size(); i++) {
            byte next = bytes[i];
            int control = next < ' ' ? CONTROL_CHARACTERS.indexOf(next) : -1;
            if (control >= 0 || next == '\\' || next == options.delimiter()) {
                line.writeByte('\\');
            }
            line.writeByte(control >= 0 ? CONTROL_ESCAPES.charAt(control) : next);
        }
    }

    private boolean needsQuotes() {
        byte[] bytes = field.getBytes();
        for (int i = 0; i < field.size(); i++) {
            if (bytes[i] == options.delimiter()
                    || bytes[i] == options.quote()
                    || bytes[i] == '\n'
                    || bytes[i] == '\r') {
                return true;
            }
        }
        return isFieldEqual(nullText) || (columns.size() == 1 && isFieldEqual(END_MARKER));
    }

    private boolean isFieldEqual(byte[] text) {
        return Arrays.equals(field.getBytes(), 0, field.size(), text, 0, text.length);
    }

    private void appendQuotedField() {
        byte[] bytes = field.getBytes();
        line.writeByte(options.quote());
        for (int i = 0; i < field.size(); i++) {
            if (bytes[i] == options.quote() || bytes[i] == options.escape()) {
                line.writeByte(options.escape());
            }
            line.writeByte(bytes[i]);
        }
        line.writeByte(options.quote());
    }

    private void sendLine(Client.CopyOutput output) {
        if (!options.isBinary()) {
            line.writeByte('\n');
        }
        output.writeLine(line.getBytes(), line.size());
        line.reset();
    }
}
