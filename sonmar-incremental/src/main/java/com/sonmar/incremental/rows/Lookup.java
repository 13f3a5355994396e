package com.sonmar.incremental.rows;

/** Narrows a read to the rows whose {@code column} may equal one of some values, given by their hashes. */
public record Lookup(int column, long[] hashes) {}
