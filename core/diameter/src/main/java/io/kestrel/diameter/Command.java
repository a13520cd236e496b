package io.kestrel.diameter;

import org.jspecify.annotations.Nullable;

/**
 * A request and its answer: RFC 6733 section 5, TS 29.272 7.2.2, TS 29.338 5.3.2.2, TS 29.229 6.1,
 * TS 29.329 6.1, TS 29.173 6.2 and TS 29.273 8.2.2.
 */
public enum Command {
  CAPABILITIES_EXCHANGE(257, Application.BASE, "CER"),
  DEVICE_WATCHDOG(280, Application.BASE, "DWR"),
  DISCONNECT_PEER(282, Application.BASE, "DPR"),
  UPDATE_LOCATION(316, Application.S6A, "ULR"),
  CANCEL_LOCATION(317, Application.S6A, "CLR"),
  AUTHENTICATION_INFORMATION(318, Application.S6A, "AIR"),
  INSERT_SUBSCRIBER_DATA(319, Application.S6A, "IDR"),
  DELETE_SUBSCRIBER_DATA(320, Application.S6A, "DSR"),
  PURGE_UE(321, Application.S6A, "PUR"),
  RESET(322, Application.S6A, "RSR"),
  NOTIFY(323, Application.S6A, "NOR"),
  SEND_ROUTING_INFO_FOR_SM(8388647, Application.S6C, "SRR"),
  ALERT_SERVICE_CENTRE(8388648, Application.S6C, "ALR"),
  REPORT_SM_DELIVERY_STATUS(8388649, Application.S6C, "RDR"),
  USER_AUTHORIZATION(300, Application.CX, "UAR"),
  SERVER_ASSIGNMENT(301, Application.CX, "SAR"),
  LOCATION_INFO(302, Application.CX, "LIR"),
  MULTIMEDIA_AUTH(303, Application.CX, "MAR"),
  REGISTRATION_TERMINATION(304, Application.CX, "RTR"),
  PUSH_PROFILE(305, Application.CX, "PPR"),
  USER_DATA(306, Application.SH, "UDR"),
  /** The standard's abbreviation is also that of S6a's Purge-UE. */
  PROFILE_UPDATE(307, Application.SH, "Sh-PUR"),
  SUBSCRIBE_NOTIFICATIONS(308, Application.SH, "SNR"),
  PUSH_NOTIFICATION(309, Application.SH, "PNR"),
  LCS_ROUTING_INFO(8388622, Application.SLH, "RIR"),
  // SWx has the codes and abbreviations of Cx.
  AAA_ASSIGNMENT(301, Application.SWX, "SWx-SAR"),
  AAA_AUTH(303, Application.SWX, "SWx-MAR"),
  AAA_TERMINATION(304, Application.SWX, "SWx-RTR"),
  AAA_PUSH_PROFILE(305, Application.SWX, "SWx-PPR"),
  /** Any other. */
  UNKNOWN(0, Application.BASE, "other");

  /** An open-addressed table, with room to spare. */
  private static final @Nullable Command[] BY_CODE = new Command[256];

  static {
    for (Command command : values()) {
      int place = command.code;
      while (BY_CODE[place & 0xff] != null) {
        place++;
      }
      BY_CODE[place & 0xff] = command;
    }
  }

  private final int code;
  private final Application application;
  private final String abbreviation;

  Command(int code, Application application, String abbreviation) {
    this.code = code;
    this.application = application;
    this.abbreviation = abbreviation;
  }

  public int code() {
    return code;
  }

  public Application application() {
    return application;
  }

  /** The usual short name of the request. */
  public String abbreviation() {
    return abbreviation;
  }

  /**
   * The refusal when a repeat by another way would only add to an overload (RFC 7683 section 8). It
   * must make the sender ask again later, which 3004 does where there is no better code.
   */
  public Result overloadResult() {
    return switch (this) {
      case AUTHENTICATION_INFORMATION -> Result.AUTHENTICATION_DATA_UNAVAILABLE;
      default -> Result.TOO_BUSY;
    };
  }

  /** Whether it is an HSS that sends the request. */
  public boolean isFromHss() {
    return switch (this) {
      case CANCEL_LOCATION,
          INSERT_SUBSCRIBER_DATA,
          DELETE_SUBSCRIBER_DATA,
          RESET,
          ALERT_SERVICE_CENTRE,
          REGISTRATION_TERMINATION,
          PUSH_PROFILE,
          PUSH_NOTIFICATION,
          AAA_TERMINATION,
          AAA_PUSH_PROFILE ->
          true;
      case UPDATE_LOCATION,
          AUTHENTICATION_INFORMATION,
          PURGE_UE,
          NOTIFY,
          SEND_ROUTING_INFO_FOR_SM,
          REPORT_SM_DELIVERY_STATUS,
          USER_AUTHORIZATION,
          SERVER_ASSIGNMENT,
          LOCATION_INFO,
          MULTIMEDIA_AUTH,
          USER_DATA,
          PROFILE_UPDATE,
          SUBSCRIBE_NOTIFICATIONS,
          LCS_ROUTING_INFO,
          AAA_ASSIGNMENT,
          AAA_AUTH,
          CAPABILITIES_EXCHANGE,
          DEVICE_WATCHDOG,
          DISCONNECT_PEER,
          UNKNOWN ->
          false;
    };
  }

  static Command find(int code, int applicationId) {
    Command command;
    for (int place = code; (command = BY_CODE[place & 0xff]) != null; place++) {
      if (command.code == code && command.application.id() == applicationId) {
        return command;
      }
    }
    return UNKNOWN;
  }
}
