import java.io.File;
import java.time.OffsetDateTime;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Agreement;
import org.openapitools.client.model.OwnRate;
import org.openapitools.client.model.Partner;
import org.openapitools.client.model.Profile;
import org.openapitools.client.model.Roaming;
import org.openapitools.client.model.SimStatus;
import org.openapitools.client.model.SubscriberWrite;
import org.openapitools.client.model.Token;

DefaultApi api;

/** Makes the calls that GeneratedClientsTest names, one a line, and answers each with a line. */
void main(String[] arguments) {
  var client = new ApiClient();
  client.updateBaseUri(arguments[0]);
  client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + arguments[1]));
  api = new DefaultApi(client);
  for (String line; (line = IO.readln()) != null; ) {
    try {
      IO.println(("done " + make(line.split(" ")[0], line.split(" ")[1])).replace('\n', ' '));
    } catch (Exception failure) {
      IO.println(("failed " + failure).replace('\n', ' '));
    }
  }
}

Object make(String call, String name) throws Exception {
  var write = new SubscriberWrite();
  return switch (call) {
    case "blank" -> {
      Class<?> model = Class.forName("org.openapitools.client.model." + name);
      yield new ApiClient().getObjectMapper().writeValueAsString(model.getConstructor().newInstance());
    }
    case "bar" -> patch(name, write.barred(true));
    case "clear" ->
        patch(
            name,
            write
                .extraApns(List.of())
                .staticAddresses(Map.of())
                .roaming(new Roaming(""))
                .uplinkBitsPerSecond(new OwnRate("")));
    case "activate" -> patch(name, write.status(SimStatus.ACTIVE));
    case "read" -> api.v1SubscribersImsiGet(name).getExtraApns();
    case "bulk" ->
        api.v1SubscribersBulkPost("{\"imsi\": \"" + name + "\", \"barred\": true}\n", null, null)
            .getUpdated();
    case "feed" -> {
      File lines = api.v1ChangesGet(null, null, null);
      yield Files.readString(lines.toPath()).contains(name);
    }
    case "profile" -> put(name, new Profile().addDeniedRatsItem(Profile.DeniedRatsEnum.GERAN));
    case "profile-by-bits" -> put(name, new Profile().accessRestrictions(2));
    case "profile-without-apns" -> put(name, new Profile().apns(List.of()));
    case "profile-again" -> put(name, api.v1ProfilesNameGet(name));
    case "agreement" ->
        api.v1RoamingNamePut(
            name,
            new Agreement()
                ._default(Agreement.DefaultEnum.DENY)
                .addPartnersItem(new Partner().addPlmnsItem("20801")),
            null,
            null);
    case "token" ->
        api.v1TokensPost(
                new Token()
                    .name(name)
                    .role(Token.RoleEnum.CARE)
                    .expires(OffsetDateTime.parse("2999-01-01T00:00:00Z")))
            .getRole();
    default -> throw new IllegalArgumentException(call);
  };
}

Object patch(String imsi, SubscriberWrite write) throws Exception {
  return api.v1SubscribersImsiPatch(imsi, write, null, null);
}

Object put(String name, Profile profile) throws Exception {
  return api.v1ProfilesNamePut(name, profile, null, null, null);
}
