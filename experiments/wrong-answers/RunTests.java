import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs the named classes or methods, and prints those that fail. */
void main(String[] names) {
  var request = LauncherDiscoveryRequestBuilder.request();
  for (String name : names) {
    request.selectors(
        name.contains("#")
            ? DiscoverySelectors.selectMethod(name)
            : DiscoverySelectors.selectClass(name));
  }
  var results = new SummaryGeneratingListener();
  LauncherFactory.create().execute(request.build(), results);
  for (var failure : results.getSummary().getFailures()) {
    IO.println(
        "FAILED %s: %.150s"
            .formatted(
                failure.getTestIdentifier().getSource().orElseThrow() instanceof MethodSource test
                    ? test.getJavaClass().getSimpleName() + "." + test.getMethodName()
                    : failure.getTestIdentifier().getDisplayName(),
                failure.getException().toString().replaceAll("\\s+", " ")));
  }
  IO.println("PASSED " + results.getSummary().getTestsSucceededCount());
  System.exit(0);
}
