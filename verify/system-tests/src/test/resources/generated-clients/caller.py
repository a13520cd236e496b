"""Makes the calls that GeneratedClientsTest names, one a line, and answers each with a line."""
import sys

import openapi_client as client
from openapi_client import models as m

address, token = sys.argv[1:]
api = client.DefaultApi(client.ApiClient(client.Configuration(host=address, access_token=token)))


def make(call: str, name: str) -> object:
    patch = lambda **fields: api.v1_subscribers_imsi_patch(name, m.SubscriberWrite(**fields))
    calls = {
        "blank": lambda: getattr(m, name).model_construct().to_dict(),
        "bar": lambda: patch(barred=True),
        "clear": lambda: patch(extra_apns=[], static_addresses={}, roaming=m.Roaming(""), uplink_bits_per_second=m.OwnRate("")),
        "activate": lambda: patch(status=m.SimStatus.ACTIVE),
        "read": lambda: api.v1_subscribers_imsi_get(name).extra_apns,
        "bulk": lambda: api.v1_subscribers_bulk_post('{"imsi": "%s", "barred": true}\n' % name).updated,
        "feed": lambda: name.encode() in api.v1_changes_get(),
        "profile": lambda: api.v1_profiles_name_put(name, m.Profile(denied_rats=["geran"])),
        "profile-by-bits": lambda: api.v1_profiles_name_put(name, m.Profile(access_restrictions=2)),
        "profile-without-apns": lambda: api.v1_profiles_name_put(name, m.Profile(apns=[])),
        "profile-again": lambda: api.v1_profiles_name_put(name, api.v1_profiles_name_get(name)),
        "agreement": lambda: api.v1_roaming_name_put(name, m.Agreement(default="deny", partners=[m.Partner(plmns=["20801"])])),
        "token": lambda: api.v1_tokens_post(m.Token(name=name, role="care", expires="2999-01-01T00:00:00Z")).role,
    }
    return calls[call]()


for line in sys.stdin:
    try:
        print("done", repr(make(*line.split())).lower(), flush=True)
    except Exception as failure:
        print("failed", repr(str(failure)), flush=True)
