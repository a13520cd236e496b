package io.kestrel.udm;

import static io.kestrel.udm.NfRole.AMF;
import static io.kestrel.udm.NfRole.AUSF;
import static io.kestrel.udm.NfRole.SMF;
import static io.kestrel.udm.NfRole.SMSF;

import io.kestrel.udm.http.Problem;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The requests that we serve. A path is a service's root, a subscriber's id, and a tail. */
@SuppressWarnings("ImmutableEnumChecker") // The set never changes.
enum ServiceOperation {
  GENERATE_AUTH_DATA("POST", Service.UEAU, "/security-information/generate-auth-data", AUSF),
  CONFIRM_AUTH("POST", Service.UEAU, "/auth-events", AUSF),
  DELETE_AUTH("PUT", Service.UEAU, "/auth-events/", AUSF),

  REGISTER_AMF("PUT", Service.UECM, "/registrations/amf-3gpp-access", AMF),
  UPDATE_AMF("PATCH", Service.UECM, "/registrations/amf-3gpp-access", AMF),
  GET_AMF("GET", Service.UECM, "/registrations/amf-3gpp-access", AMF, SMF, SMSF),
  REGISTER_SMF("PUT", Service.UECM, "/registrations/smf-registrations/", SMF),
  DEREGISTER_SMF("DELETE", Service.UECM, "/registrations/smf-registrations/", SMF),
  REGISTER_SMSF("PUT", Service.UECM, "/registrations/smsf-3gpp-access", SMSF),
  DEREGISTER_SMSF("DELETE", Service.UECM, "/registrations/smsf-3gpp-access", SMSF),

  GET_DATA_SETS("GET", Service.SDM, "", AMF, SMF, SMSF),
  GET_NSSAI("GET", Service.SDM, "/nssai", AMF),
  GET_AM_DATA("GET", Service.SDM, "/am-data", AMF),
  GET_SMF_SELECT_DATA("GET", Service.SDM, "/smf-select-data", AMF),
  GET_UE_CONTEXT_IN_SMF_DATA("GET", Service.SDM, "/ue-context-in-smf-data", AMF),
  GET_SM_DATA("GET", Service.SDM, "/sm-data", SMF),
  GET_SMS_DATA("GET", Service.SDM, "/sms-data", AMF, SMSF),
  GET_SMS_MNG_DATA("GET", Service.SDM, "/sms-mng-data", SMSF),
  SUBSCRIBE("POST", Service.SDM, "/sdm-subscriptions", AMF, SMF, SMSF),
  UNSUBSCRIBE("DELETE", Service.SDM, "/sdm-subscriptions/", AMF, SMF, SMSF);

  /** TS 29.503 6.1 to 6.3. */
  enum Service {
    UEAU("nudm-ueau", "v1", "1.3.0"),
    UECM("nudm-uecm", "v1", "1.3.0"),
    SDM("nudm-sdm", "v2", "2.3.0");

    final String title;
    final String version;
    final String fullVersion;
    final String root;

    Service(String title, String version, String fullVersion) {
      this.title = title;
      this.version = version;
      this.fullVersion = fullVersion;
      root = "/" + title + "/" + version + "/";
    }
  }

  private static final ServiceOperation[] ALL = values();

  final Service service;
  final Set<NfRole> callers;
  final String label = name().toLowerCase(Locale.ROOT);
  private final String method;

  /** One that ends in a slash has one more segment. */
  private final String tail;

  ServiceOperation(String method, Service service, String tail, NfRole... callers) {
    this.method = method;
    this.service = service;
    this.tail = tail;
    this.callers = EnumSet.copyOf(List.of(callers));
  }

  static ServiceOperation of(String method, String path) {
    boolean exists = false;
    for (ServiceOperation each : ALL) {
      if (each.has(path)) {
        if (each.method.equals(method)) {
          return each;
        }
        exists = true;
      }
    }
    throw exists
        ? new Problem(405, "", "this UDM has no such method on the resource")
        : new Problem(404, "RESOURCE_URI_STRUCTURE_NOT_FOUND", "this UDM has no such resource");
  }

  /** The subscriber's id in a path of this operation. */
  String ueId(String path) {
    return path.substring(service.root.length(), endOfUeId(path));
  }

  private boolean has(String path) {
    if (!path.startsWith(service.root)) {
      return false;
    }
    int start = endOfUeId(path);
    int end = start + tail.length();
    return path.startsWith(tail, start)
        && (tail.endsWith("/")
            ? end < path.length() && path.indexOf('/', end) < 0
            : end == path.length());
  }

  private int endOfUeId(String path) {
    int slash = path.indexOf('/', service.root.length());
    return slash < 0 ? path.length() : slash;
  }
}
