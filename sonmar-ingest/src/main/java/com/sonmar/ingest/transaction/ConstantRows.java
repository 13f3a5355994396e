package com.sonmar.ingest.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.append.LoadReader;
import com.sonmar.ingest.append.WriteAdmission;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.mutation.CutEvaluator;
import com.sonmar.ingest.mutation.StatementRows;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a write that depends on no cut, which is a load or an INSERT of constants, and digests them. */
final class ConstantRows {
    /** The polynomials are coprime, so this is a CRC of 64 bits, which processors compute ten times as fast as SHA-256. */
    private static final HashFunction INPUT_CHECKSUM = Hashing.concatenating(Hashing.crc32c(), Hashing.crc32());

    private final WriteCommand command;
    private final WriteOptions options;
    /** Null for an INSERT. */
    private final @Nullable HashingInputStream input;

    private WriteDigest rowsDigest;
    private @Nullable HashCode requestDigest;

    /** {@code hasLegacyKey} is whether a {@link LegacyWrite} has the write's key, and so a digest by SHA-256. */
    ConstantRows(WriteCommand command, WriteOptions options, boolean hasLegacyKey) {
        this.command = command;
        this.options = options;
        rowsDigest = WriteDigest.forColumns(command.table().columns());
        input = command instanceof WriteCommand.Load load
                ? new HashingInputStream(hasLegacyKey ? Hashing.sha256() : INPUT_CHECKSUM, load.input())
                : null;
    }

    /** Passes the validated rows to {@code sink}, and returns their count. */
    long readRows(
            Consumer<InputRows> sink,
            CutEvaluator cut,
            WriteAdmission.Permit permit,
            WriteMemoryPool.Reservation memory) {
        Consumer<InputRows> output = rows -> {
            if (input == null || hasKey()) {
                rowsDigest = rowsDigest.appendRows(rows);
            }
            sink.accept(rows);
        };
        return command instanceof WriteCommand.Load load
                ? new LoadReader(
                                new WriteCommand.Load(load.table(), load.format(), requireNonNull(input)),
                                options.timeZone(),
                                permit,
                                memory)
                        .produceRows(output)
                : StatementRows.evaluateInsert((WriteCommand.Insert) command, cut, memory, output);
    }

    /** Reads the rest of the input after a failure, so that {@link #findRequestDigest} covers all of it. */
    void skipRemainingInput() {
        try {
            if (input != null) {
                ByteStreams.exhaust(input);
            }
        } catch (IOException e) {
            throw new SonmarException(SqlState.CONNECTION_FAILURE, "could not read the input: " + e, e);
        }
    }

    /** Returns the digest of what the client sent, or null for an INSERT without SQL text, which its rows identify. */
    @Nullable
    HashCode findRequestDigest() {
        if (requestDigest != null) {
            return requestDigest;
        }
        Supplier<HashCode> statement = options.statementDigest();
        if (command instanceof WriteCommand.Load load) {
            // The names are stored, through the digest.
            String formatName = switch (load.format()) {
                case InputFormat.JsonLines _ -> "json";
                case InputFormat.Csv _ -> "csv";
                case InputFormat.ArrowStream _ -> "arrow";
                case InputFormat.Copy copy -> (statement == null ? copy : statement.get()).toString();
            };
            requestDigest = Hashing.sha256()
                    .newHasher()
                    .putBytes(requireNonNull(input).hash().asBytes())
                    .putUnencodedChars(formatName)
                    .hash();
        } else if (statement != null) {
            requestDigest = statement.get();
        }
        return requestDigest;
    }

    /** {@code key} is that of this write. Unless it belongs to the table, the digest covers the table's name. */
    WriteDigest getDigest(@Nullable IdempotencyKey key) {
        long requestHash = findRequestDigest() instanceof HashCode digest ? digest.asLong() : rowsDigest.rows();
        WriteDigest digest =
                input == null || hasKey() ? rowsDigest.withRequest(requestHash) : WriteDigest.of(requestHash);
        return key == null || key.isUnique()
                ? digest.appendText(Schema.replaceTemporaryNames(command.table().name()))
                : digest;
    }

    private boolean hasKey() {
        return options.idempotencyKey() != null;
    }
}
