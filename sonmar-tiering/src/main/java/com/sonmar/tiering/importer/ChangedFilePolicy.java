package com.sonmar.tiering.importer;

import java.util.Locale;

/** What an import does with a file whose path was imported before with other content. */
public enum ChangedFilePolicy {
    /** Fails before anything is loaded, since the file may be a correction or new data. */
    REFUSE,
    /**
     * Loads the file, and removes the rows of the last version at its path in the same commit. Fails if that version was a copy of
     * another file, whose rows they are.
     */
    REPLACE,
    /** Like {@link #REPLACE}, but a changed copy replaces the rows of its original. */
    REPLACE_ORIGINAL,
    /** Loads the file in addition to its earlier versions. */
    APPEND;

    /** Returns the spelling on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
