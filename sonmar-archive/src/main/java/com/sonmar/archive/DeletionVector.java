package com.sonmar.archive;

/** The blob of a Puffin file that holds the deleted row numbers of one data file. */
public record DeletionVector(String path, long offset, int length, int cardinality) {}
