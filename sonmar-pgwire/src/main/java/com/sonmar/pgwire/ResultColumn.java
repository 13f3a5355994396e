package com.sonmar.pgwire;

import com.sonmar.common.type.DataType;

/** The label and type of a result set's column. */
public record ResultColumn(String name, DataType type) {}
