/** SQL/JSON paths. */
@NullMarked
package com.sonmar.functions.json;

import org.jspecify.annotations.NullMarked;
