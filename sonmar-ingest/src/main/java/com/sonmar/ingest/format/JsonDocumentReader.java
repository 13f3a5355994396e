package com.sonmar.ingest.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads one row from each of a list of JSON documents. An invalid document does not affect the others. */
public final class JsonDocumentReader {
    private final RowAssembler assembler;
    private final JsonLinesReader objectReader;
    private final Documents documents;
    private int nextIndex;
    private int validCount;

    public interface Documents {
        int getCount();

        /** Returns whether a document has null for each field of its schema that its writer has not set. */
        boolean hasImplicitNulls();

        /** Returns null for a document that has no row, and may throw the reason for rejecting it. */
        @Nullable
        JsonParser openDocument(int index) throws IOException;

        void rejectDocument(int index, SonmarException reason);
    }

    /** Rows with the document index of each. */
    public record IndexedRows(InputRows rows, int[] indexes) {}

    public JsonDocumentReader(TableDefinition table, Documents documents, boolean ignoresUnknownFields)
            throws IOException {
        this.documents = documents;
        assembler = new RowAssembler(table, "UTC", _ -> {});
        objectReader = new JsonLinesReader(InputStream.nullInputStream(), assembler, ignoresUnknownFields);
    }

    /** Returns the next rows, possibly none, or null after the last document. */
    public @Nullable IndexedRows readNext() throws IOException {
        int firstIndex = nextIndex;
        int[] validRows = new int[Math.min(Batch.TARGET_ROW_COUNT, documents.getCount() - firstIndex)];
        validCount = 0;
        // The assembler completes the row of an invalid document with NULLs, and it is filtered out below.
        InputRows all = assembler.readBatch(() -> {
            if (nextIndex == documents.getCount()) {
                return false;
            }
            if (readDocument(nextIndex)) {
                validRows[validCount++] = nextIndex - firstIndex;
            }
            nextIndex++;
            return true;
        });
        if (all == null) {
            return null;
        }
        return new IndexedRows(
                validCount == all.rows().rowCount() ? all : selectRows(all, validRows),
                Arrays.stream(validRows, 0, validCount)
                        .map(row -> firstIndex + row)
                        .toArray());
    }

    private InputRows selectRows(InputRows all, int[] rows) {
        boolean[] deletes = new boolean[validCount];
        @Nullable BitSet[] updatedColumns = new BitSet[validCount];
        for (int row = 0; row < validCount; row++) {
            updatedColumns[row] = all.findUpdatedColumns(rows[row]);
            deletes[row] = all.isDelete(rows[row]);
        }
        return new InputRows(all.rows().select(rows, validCount), deletes, updatedColumns);
    }

    private boolean readDocument(int index) {
        try (JsonParser parser = documents.openDocument(index)) {
            if (parser != null) {
                objectReader.readDocument(parser);
                if (documents.hasImplicitNulls()) {
                    assembler.checkUpdateHasNoNull();
                }
                return true;
            }
        } catch (IOException e) {
            documents.rejectDocument(
                    index,
                    SqlState.INVALID_TEXT_REPRESENTATION.toException(
                            "invalid JSON: %s",
                            e instanceof JsonProcessingException invalid
                                    ? JsonLinesReader.describeSyntaxError(invalid)
                                    : e.getMessage()));
        } catch (SonmarException e) {
            documents.rejectDocument(index, e);
        }
        return false;
    }
}
