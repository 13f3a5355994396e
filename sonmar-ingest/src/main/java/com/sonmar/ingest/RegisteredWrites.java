package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.WriteOptions.Truncation;
import com.sonmar.ingest.format.InputFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates the commands of one transaction that have an idempotency key. */
record RegisteredWrites(
        WriteContext context,
        WriteAdmission.Permit permit,
        WriteMemoryPool.Reservation memory,
        WriteOutcome outcome,
        boolean isTableCopied) {
    RegisteredWrite evaluateCommand(
            WriteCommand command,
            WriteOptions options,
            String key,
            CutEvaluator cut,
            @Nullable String precedingDigest) {
        TableDefinition table = command.table();
        IdempotentRequest request = new IdempotentRequest(context.log(), table, key);
        WriteOptions.Statement statement = options.statement();
        if (statement != null && UniqueKeys.isUnique(key)) {
            checkSameTable(request, table);
        }
        HashCode statementDigest = statement == null ? null : statement.digest();
        RepeatableSource source;
        KeyRegistration earlier = null;
        if (command instanceof WriteCommand.Load load) {
            source = readLoad(load, options, request);
        } else if (command instanceof WriteCommand.Insert insert
                && StatementRows.createKeyedStatement(command, memory) == null
                && CutEvaluator.isConstant(insert.source())) {
            PartBuilder builder = context.createPartBuilder(table, request, memory);
            StatementRows.evaluateInsert(insert, cut, memory, builder::add);
            source = new RepeatableRows(table, request.getRoutingSeed(), builder, statementDigest);
        } else {
            // At a fresh cut a retry could fail, or report another row count.
            earlier = request.findRegistration();
            source = new RepeatableStatement(context, command, options, request, cut, isTableCopied, memory, outcome);
        }
        if (source instanceof RepeatableRows && statement != null && table.isKeyed()) {
            // Later statements of a retried transaction must read the stored rows, which they may have changed already.
            earlier = request.findRegistration();
        }
        RegisteredWrite.PrecedingChanges precedingChanges = new RegisteredWrite.PrecedingChanges(
                statement == null ? Truncation.NONE : statement.truncation(),
                precedingDigest,
                statement == null ? null : Objects.toString(statement.deleteDigest(), null));
        return new RegisteredWrite(
                context, table, request, source, earlier, precedingChanges, options.catalogVersion(), outcome);
    }

    /** Throws 0A000 if the key is registered for another table. A retried SQL script may have dropped that one with the stored rows. */
    private static void checkSameTable(IdempotentRequest request, TableDefinition table) {
        if (request.findRegistration() instanceof KeyRegistration earlier
                && earlier.attempt().tableId() instanceof Long tableId
                && tableId != table.id()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "idempotency key \"%s\" was used for another table than the current \"%s\", and only an upload can follow a replaced table; check the tables, and use a key without that prefix",
                    request.getClientKey(), table.name());
        }
    }

    private RepeatableRows readLoad(WriteCommand.Load load, WriteOptions options, IdempotentRequest request) {
        TableDefinition table = load.table();
        HashingInputStream input = new HashingInputStream(Hashing.sha256(), load.input());
        PartBuilder builder = context.createPartBuilder(table, request, memory);
        new LoadReader(new WriteCommand.Load(table, load.format(), input), options.timeZone(), permit, memory)
                .produceRows(builder::add);
        WriteOptions.Statement statement = options.statement();
        // The names are stored, through the digest.
        String formatName = switch (load.format()) {
            case InputFormat.JsonLines _ -> "json";
            case InputFormat.Csv _ -> "csv";
            case InputFormat.ArrowStream _ -> "arrow";
            case InputFormat.Copy copy -> (statement == null ? copy : statement.digest()).toString();
        };
        HashCode requestDigest = Hashing.sha256()
                .newHasher()
                .putBytes(input.hash().asBytes())
                .putUnencodedChars(formatName)
                .hash();
        return new RepeatableRows(table, request.getRoutingSeed(), builder, requestDigest);
    }
}
