package io.kestrel.api;

import java.util.List;
import java.util.Map;

/**
 * What became of one agent's Reset.
 *
 * @param reasons what each MME that failed answered
 * @param unreached MMEs that the cluster knows, and to which this agent has no way
 */
public record ResetResult(
    List<String> confirmed,
    List<String> failed,
    Map<String, String> reasons,
    List<String> unreached) {}
