package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import java.util.OptionalLong;

/** The idempotency key of a write in a later stage, of which no part was stored when the transaction chose the writes to skip. */
record DeferredKey(WriteContext context, TableDefinition table, String clientKey, WriteOutcome outcome) {
    /** Throws 40003 if another attempt has stored a part since. The table's earlier writes could remove its rows for good. */
    void checkNotStored() {
        IdempotentRequest request = new IdempotentRequest(context.log(), table, clientKey);
        KeyRegistration registration = request.findRegistration();
        if (registration != null
                && (!(registration.attempt().layout() instanceof PartLayout layout)
                        || request
                                .findParts(
                                        layout.shards(),
                                        request.createIdentities(registration, layout.shards(), table, false))
                                .stream()
                                .anyMatch(OptionalLong::isPresent))) {
            throw outcome.createOverlapError(clientKey);
        }
    }
}
