package io.kestrel.api;

import java.util.List;

/** The MMEs that answered a Reset with success, and the others. */
public record ResetResult(List<String> confirmed, List<String> failed) {}
