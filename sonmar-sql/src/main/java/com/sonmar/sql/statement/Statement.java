package com.sonmar.sql.statement;

/** One parsed statement. It is immutable, and may be planned many times. */
public sealed interface Statement permits Command, DataStatement {}
