package com.sonmar.common.settings;

import com.sonmar.common.error.SqlState;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The configured text of each setting, by key. */
public record Settings(Map<String, String> values) {
    public static final Settings DEFAULTS = new Settings(Map.of());

    public <T> T get(Setting<T> setting) {
        String text = values.getOrDefault(setting.key(), setting.defaultText());
        try {
            return setting.parser().apply(text.strip());
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "invalid value \"%s\" for setting %s: %s", text, setting.key(), e.getMessage());
        }
    }

    /** Throws if a key is not one of {@code declared} or its value does not parse. */
    public void validate(Collection<Setting<?>> declared) {
        Set<String> unknownKeys = new TreeSet<>(values.keySet());
        for (Setting<?> setting : declared) {
            get(setting);
            unknownKeys.remove(setting.key());
        }
        if (!unknownKeys.isEmpty()) {
            throw SqlState.CONFIG_FILE_ERROR.toException("unknown settings: %s", String.join(", ", unknownKeys));
        }
    }
}
