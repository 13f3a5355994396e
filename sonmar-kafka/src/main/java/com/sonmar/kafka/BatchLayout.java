package com.sonmar.kafka;

import com.sonmar.common.schema.TableDefinition;

/** What determines the rows of a batch besides its records. Every attempt of a batch uses the same layout. */
record BatchLayout(TableDefinition table, TableDefinition errorTable, boolean ignoresUnknownFields) {}
