package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An IMS service as the API reads and shows it. See {@link ImsService}. */
public record ImsServiceSpec(
    @Nullable String name,
    @Nullable String domain,
    @Nullable String numberDomain,
    @Nullable List<Integer> mandatoryCapabilities,
    @Nullable List<Integer> optionalCapabilities,
    @Nullable List<String> servers,
    @Nullable List<String> visitedNetworks,
    @Nullable List<String> onlineCharging,
    @Nullable List<String> offlineCharging,
    @Nullable List<String> filterCriteria)
    implements ItemSpec {

  private static final String DOMAIN = "[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?";
  private static final int MAX_LISTED = 32;
  private static final int MAX_NETWORKS = 1000;

  static ImsServiceSpec of(ImsService service) {
    return new ImsServiceSpec(
        service.name(),
        service.domains().home(),
        service.domains().numbers(),
        service.capabilities().mandatory(),
        service.capabilities().optional(),
        service.capabilities().servers(),
        service.visitedNetworks(),
        service.eventFunctions(),
        service.collectionFunctions(),
        service.filterCriteria());
  }

  @Override
  public ImsService toItem(String checkedName, @Nullable Item earlier) {
    String home = domain("domain", domain);
    FilterCriteria criteria =
        FilterCriteria.check(list("filterCriteria", filterCriteria, Integer.MAX_VALUE));
    return new ImsService(
        checkedName,
        new ImsService.Domains(
            home, domain("numberDomain", requireNonNullElse(numberDomain, home))),
        new ImsService.Capabilities(
            capabilities("mandatoryCapabilities", mandatoryCapabilities),
            capabilities("optionalCapabilities", optionalCapabilities),
            texts("servers", servers, MAX_LISTED, "sips?:[!-~]{1,250}", "SIP URIs")),
        texts(
                "visitedNetworks",
                visitedNetworks,
                MAX_NETWORKS,
                "[ !#-~]{1,100}",
                "names without quotes")
            .stream()
            .map(each -> each.toLowerCase(Locale.ROOT))
            .toList(),
        functions("onlineCharging", onlineCharging),
        functions("offlineCharging", offlineCharging),
        criteria.elements(),
        criteria.servesUnregistered());
  }

  static String domain(String field, @Nullable String text) {
    if (text == null || !text.matches(DOMAIN)) {
      throw ApiException.invalid(
          field + " must be a domain name, such as ims.mnc001.mcc001.3gppnetwork.org");
    }
    return text.toLowerCase(Locale.ROOT);
  }

  private static List<Integer> capabilities(String field, @Nullable List<Integer> given) {
    List<Integer> all = list(field, given, MAX_LISTED);
    all.forEach(each -> Fields.inRange(field, each, 0, Integer.MAX_VALUE));
    return all;
  }

  private static List<String> functions(String field, @Nullable List<String> given) {
    return texts(
        field, given, 2, "aaas?://[!-~]{1,250}", "Diameter URIs, such as aaa://cdf.example.org");
  }

  private static List<String> texts(
      String field, @Nullable List<String> given, int most, String regex, String expected) {
    List<String> all = list(field, given, most);
    if (!all.stream().allMatch(each -> each.matches(regex))) {
      throw ApiException.invalid(field + " must be a list of " + expected);
    }
    return all;
  }

  private static <T> List<T> list(String field, @Nullable List<T> given, int most) {
    List<T> all = given == null ? List.of() : given;
    if (all.stream().anyMatch(Objects::isNull)) {
      throw ApiException.invalid(field + " must have no null");
    }
    if (all.size() > most) {
      throw ApiException.invalid(field + " must have at most " + most + " entries");
    }
    return List.copyOf(all);
  }
}
