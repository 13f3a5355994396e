package com.sonmar.common.security;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import java.util.List;
import java.util.stream.Stream;

/** The files that make a cluster authenticate its nodes and clients. */
public final class SecuritySettings {
    public static final Setting<String> KEY_STORE = Setting.ofText(
            "security.key-store",
            "",
            "PKCS #12 file with the node's key and certificate. It turns on TLS and authentication; without it a node listens only on loopback.");
    public static final Setting<String> KEY_STORE_PASSWORD =
            Setting.ofText("security.key-store-password", "", "Password of security.key-store.");
    public static final Setting<String> CA_FILE = Setting.ofText(
            "security.ca-file",
            "",
            "PEM file with the cluster's certificate authorities. Any certificate that they issued has a node's full access.");
    public static final Setting<String> ADMIN_PASSWORD_FILE = Setting.ofText(
            "security.admin-password-file",
            "",
            "File with the password of the user sonmar. A gateway needs it if security.key-store is set.");

    public static final Setting<String> SECRET_DIRECTORY = Setting.ofText(
            "security.secret-directory",
            "",
            "Directory on each gateway with the files that a Kafka source names as `${secret:FILE}`.");

    /** In a configuration file, these paths are relative to the file's directory. */
    public static final List<Setting<String>> FILES =
            List.of(KEY_STORE, CA_FILE, ADMIN_PASSWORD_FILE, SECRET_DIRECTORY);

    public static final List<Setting<?>> ALL =
            List.of(KEY_STORE, KEY_STORE_PASSWORD, CA_FILE, ADMIN_PASSWORD_FILE, SECRET_DIRECTORY);

    private SecuritySettings() {}

    /** Returns whether the cluster uses TLS, or throws if it is configured in part, which would leave it open. */
    public static boolean isSecured(Settings settings) {
        boolean hasKeyStore = !settings.get(KEY_STORE).isEmpty();
        if (hasKeyStore
                ? settings.get(CA_FILE).isEmpty()
                : Stream.of(CA_FILE, ADMIN_PASSWORD_FILE)
                        .anyMatch(file -> !settings.get(file).isEmpty())) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the security settings need both %s and %s", KEY_STORE.key(), CA_FILE.key());
        }
        return hasKeyStore;
    }
}
