package io.kestrel.check;

/** LTE or 5G. Each has a serving node of its own for a subscriber, under the same rules. */
enum Core {
  EPC(
      "MMEs",
      Event.ABSENT,
      Promise.LATEST_REGISTRATION,
      Promise.NO_TAKE_BACK,
      Promise.REPLACED_IS_CANCELLED,
      Promise.REGISTERED_IS_NOT_CANCELLED),
  FIVE_G(
      "AMFs",
      Event.NO_AMF,
      Promise.LATEST_AMF,
      Promise.NO_TAKE_BACK_ON_5G,
      Promise.REPLACED_AMF_IS_TOLD,
      Promise.REGISTERED_AMF_IS_NOT_TOLD);

  final String nodes;

  /** What a query finds while the subscriber has no such node. */
  final int nobody;

  final Promise latest;
  final Promise noTakeBack;
  final Promise replacedIsTold;
  final Promise registeredIsNotTold;

  Core(
      String nodes,
      int nobody,
      Promise latest,
      Promise noTakeBack,
      Promise replacedIsTold,
      Promise registeredIsNotTold) {
    this.nodes = nodes;
    this.nobody = nobody;
    this.latest = latest;
    this.noTakeBack = noTakeBack;
    this.replacedIsTold = replacedIsTold;
    this.registeredIsNotTold = registeredIsNotTold;
  }
}
