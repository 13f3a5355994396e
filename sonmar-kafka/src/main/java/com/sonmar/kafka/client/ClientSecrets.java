package com.sonmar.kafka.client;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;

/** Keeps credentials out of the catalog: an option {@code ${secret:FILE}} is read from a file on the gateway. */
public record ClientSecrets(String directory) {
    static final Pattern REFERENCE = Pattern.compile("\\$\\{secret:(\\w[\\w.-]*)}");
    private static final Pattern URL_PASSWORD = Pattern.compile("//[^/@:]*:[^/@]*@");

    /** Kafka declares these as passwords, but they hold no key. */
    private static final Set<String> CERTIFICATE_PROPERTIES =
            Set.of(SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG, SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG);

    public ClientSecrets(Settings settings) {
        this(settings.get(SecuritySettings.SECRET_DIRECTORY));
    }

    static boolean isReference(String value) {
        return REFERENCE.matcher(value).matches();
    }

    /** Throws SQLSTATE 22023 if {@code value} may be a credential, as that of any property that the client does not declare. */
    static void checkStorable(String property, String value) {
        ConfigDef.ConfigKey key = ConsumerConfig.configDef().configKeys().get(property);
        boolean isPublic = key != null
                && (key.type != ConfigDef.Type.PASSWORD || CERTIFICATE_PROPERTIES.contains(property))
                && !URL_PASSWORD.matcher(value).find();
        if (!isPublic && !isReference(value)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "option kafka.%s %s; write it to a file in each gateway's %s, and set the option to '${secret:FILE}'",
                    property,
                    key == null ? "is no property of Kafka's Java client, and may be a credential" : "is a credential",
                    SecuritySettings.SECRET_DIRECTORY.key());
        }
    }

    /** Returns the content of the file that {@code value} refers to, without a final line break; otherwise {@code value}. */
    public String resolveValue(String value) {
        Matcher reference = REFERENCE.matcher(value);
        if (!reference.matches()) {
            return value;
        }
        if (directory.isEmpty()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "cannot read %s: %s is not set", value, SecuritySettings.SECRET_DIRECTORY.key());
        }
        try {
            return Files.readString(Path.of(directory, reference.group(1))).replaceFirst("\\R\\z", "");
        } catch (IOException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("cannot read %s: %s", value, e);
        }
    }
}
