package com.sonmar.tiering.importer;

/** What an import does with a file whose path was imported before with other content. */
public enum ChangedFilePolicy {
    /** Fails before anything is loaded, since the file may be a correction or new data. */
    REFUSE,
    /** Loads the file, and removes the rows of the last version at its path in the same commit. */
    REPLACE,
    /** Loads the file in addition to its earlier versions. */
    APPEND
}
