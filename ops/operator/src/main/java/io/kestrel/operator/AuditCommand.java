package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.AuditResult;
import io.kestrel.api.Fields;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss audit}. */
@Command(
    name = "audit",
    description =
        "Checks that the three sites hold the same subscribers, and that none share a static address. Exits 1 if not.")
public final class AuditCommand extends ApiCommand {
  @Option(
      names = "--parallel",
      description = "Partitions compared at once (default: ${DEFAULT-VALUE}).")
  int parallel = 16;

  @Override
  protected void run(AdminClient api) {
    Fields.inRange("--parallel", parallel, 1, 256);
    var addresses = new AddressAudit(api);
    List<AuditResult> results =
        EveryPartition.call(
            api,
            "Audit",
            parallel,
            partition -> {
              AuditResult all = api.await("GET", "/v1/audit/" + partition, AuditResult.class);
              addresses.add(all);
              // Millions of addresses are too many to keep as text.
              return new AuditResult(
                  all.compared(), all.unsettled(), all.differing(), all.differences(), null);
            });
    results.forEach(
        result -> result.differences().forEach(each -> say(each.subject() + ": " + each.detail())));
    long differing = results.stream().mapToLong(AuditResult::differing).sum();
    say(
        "Compared %,d subscribers at three sites: %,d differ, %,d changed too often to compare."
            .formatted(
                results.stream().mapToLong(AuditResult::compared).sum(),
                differing,
                results.stream().mapToLong(AuditResult::unsettled).sum()));
    if (addresses.report(this) || differing > 0) {
      fail();
    }
  }
}
