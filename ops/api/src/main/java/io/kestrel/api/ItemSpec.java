package io.kestrel.api;

import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Syntax;
import org.jspecify.annotations.Nullable;

/** An item of the catalogue as the API reads and shows it. */
public interface ItemSpec {
  @Nullable String name();

  /**
   * Checks the fields but the name.
   *
   * @param earlier the item that this replaces
   */
  Item toItem(String checkedName, @Nullable Item earlier);

  static ItemSpec of(Item item) {
    return switch (item) {
      case Profile profile -> ProfileSpec.of(profile);
      case CatalogueApn(Apn apn) -> ApnSpec.of(apn);
      case Agreement agreement -> AgreementSpec.of(agreement);
      case ImsService service -> ImsServiceSpec.of(service);
    };
  }

  static Class<? extends ItemSpec> typeOf(Item.Kind kind) {
    return switch (kind) {
      case PROFILE -> ProfileSpec.class;
      case APN -> ApnSpec.class;
      case AGREEMENT -> AgreementSpec.class;
      case IMS -> ImsServiceSpec.class;
    };
  }

  /** The kind's part of a path, and its key in a list. */
  static String collectionOf(Item.Kind kind) {
    return switch (kind) {
      case PROFILE -> "profiles";
      case APN -> "apns";
      case AGREEMENT -> "roaming";
      case IMS -> "ims";
    };
  }

  /** Checks a name. */
  static Item.Ref named(Item.Kind kind, @Nullable String name) {
    if (kind == Item.Kind.AGREEMENT && name != null && Syntax.isFlag(name)) {
      throw ApiException.invalid("the name of a roaming agreement cannot be true or false");
    }
    return kind.named(kind == Item.Kind.APN ? Fields.apn(name) : Fields.name(kind.noun, name));
  }

  static String pathOf(Item.Kind kind, String name) {
    return "/v1/" + collectionOf(kind) + "/" + named(kind, name).name();
  }
}
