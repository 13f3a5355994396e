package com.sonmar.gateway.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RoleProfile;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Accounts as releases up to 0.3.0 stored them. */
class StoredAccountTest {
    private sealed interface OldObject {}

    private record Account(long id, String name, String verifier, boolean superuser, Map<Long, Set<String>> grants)
            implements OldObject {}

    @Test
    void keepsLoginAndGrants() {
        Catalog catalog = Catalog.EMPTY.withEdits(
                9,
                9,
                Stream.of(
                                new Account(7, "ann", "verifier", false, Map.of(1L, Set.of("READ", "ADMIN"))),
                                new Account(8, "public", null, false, Map.of(2L, Set.of("WRITE"))),
                                new Account(9, "boss", null, true, Map.of()))
                        .map(account -> CatalogEdit.forObject(
                                MessageCodec.decode(MessageCodec.encode(account), CatalogObject.class)))
                        .toList());
        Permissions ann = new Permissions(new User(7, "ann"), catalog);
        assertThat(ann.getCurrentRole().verifier()).isEqualTo("verifier");
        assertThat(ann.getCurrentRole().profile()).isEqualTo(RoleProfile.DEFAULT);
        assertThat(Privilege.values())
                .filteredOn(privilege -> ann.hasPrivilege(1, privilege))
                .containsExactly(Privilege.READ, Privilege.ADMIN);
        assertThat(Privilege.values())
                .filteredOn(privilege -> ann.hasPrivilege(2, privilege))
                .containsExactly(Privilege.WRITE);
        assertThat(ann.findReadableColumns(2)).isEmpty();
        assertThat(ann.findPolicies(1)).isNull();
        assertThat(ann.hasSchemaPrivilege(CatalogObject.Schema.PUBLIC, Privilege.CREATE))
                .isFalse();
        assertThat(new Permissions(new User(9, "boss"), catalog).ownsRelation(1))
                .isTrue();
    }
}
