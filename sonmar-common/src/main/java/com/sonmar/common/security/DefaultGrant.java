package com.sonmar.common.security;

import org.jspecify.annotations.Nullable;

/** A privilege on each relation that the role {@code creatorId} creates in {@code schemaId}, or if that is null in any schema. */
public record DefaultGrant(long creatorId, @Nullable Long schemaId, Privilege privilege) {}
