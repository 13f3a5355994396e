package com.sonmar.gateway.session;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.gateway.schema.SchemaChange;
import com.sonmar.sql.statement.DataStatement;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies a statement across the attempts of an idempotency key. The digests are stored. */
final class StatementDigests {
    private static final Pattern OFFSET_FIELD = Pattern.compile("offset=\\d+");

    private StatementDigests() {}

    /** Covers no comment, white space or offset, and no parameter type, which ALTER TABLE may widen. */
    static HashCode digestStatement(DataStatement statement, List<Value> clientValues, String timeZone) {
        Hasher digest = Hashing.sha256().newHasher();
        putText(digest, timeZone);
        List<String> tokens = statement.tokens();
        digest.putInt(tokens.size());
        tokens.forEach(token -> putText(digest, token));
        TextFormat format = new TextFormat(timeZone);
        clientValues.forEach(value -> putText(digest, format.format(value)));
        return digest.hash();
    }

    /** Covers no offset in the message, no password, and no ID or name of a temporary schema, which differ between attempts. */
    static HashCode digestSchemaChange(SchemaChange change) {
        String description = switch (change) {
            case SchemaChange.RunCommand run ->
                OFFSET_FIELD.matcher(run.command().toString()).replaceAll("");
            case SchemaChange.CreateTable create ->
                create.table().name() + create.table().columns();
            case SchemaChange.ChangeAccounts accounts -> accounts.statement().getTag();
        };
        return Hashing.sha256().hashUnencodedChars(Schema.replaceTemporaryNames(description));
    }

    private static void putText(Hasher digest, @Nullable String text) {
        if (text == null) {
            digest.putInt(-1);
        } else {
            digest.putInt(text.length()).putUnencodedChars(text);
        }
    }
}
