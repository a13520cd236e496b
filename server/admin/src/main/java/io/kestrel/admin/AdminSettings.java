package io.kestrel.admin;

import io.kestrel.admin.access.AuditPlace;
import io.kestrel.admin.access.Token;
import io.kestrel.protocol.Topology;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * What the admin server needs to know.
 *
 * @param site the agent's own, as an index into the names
 * @param backupKey the public key that backups are encrypted to
 */
public record AdminSettings(
    InetSocketAddress listen,
    Optional<SSLContext> tls,
    List<Token> tokens,
    List<String> siteNames,
    int site,
    Topology topology,
    AuditPlace auditLog,
    Optional<Path> backupKey) {}
