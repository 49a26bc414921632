"""Make the calls of hvac that concern versions and settings, and print whole responses without their times."""

import json
import os

import hvac

# Vault names the author of each change in these fields. The gateway has an access log instead.
OMITTED_NAMES = {"created_by", "deleted_by", "last_updated_by"}
PATH = "hvac-versions/a"


def normalize_value(name, value):
    if isinstance(value, dict):
        return {key: normalize_value(key, member) for key, member in value.items() if key not in OMITTED_NAMES}
    return "TIME" if name.endswith("_time") and value else value


def print_result(name, call):
    try:
        response = call()
        result = normalize_value("", response["data"]) if isinstance(response, dict) else response.status_code
        print(f"{name}: {json.dumps(result, sort_keys=True)}")
    except hvac.exceptions.VaultError as error:
        print(f"{name}: {type(error).__name__}")


def send_metadata(method, body, path=PATH):
    headers = {"Content-Type": "application/merge-patch+json"} if method == "patch" else {}
    url = f"/v1/secret/metadata/{path}"
    print_result(f"{method} {json.dumps(body)}", lambda: client.adapter.request(method, url, json=body, headers=headers))


def print_custom_metadata():
    print(f"custom_metadata: {json.dumps(kv.read_secret_metadata(PATH)['data']['custom_metadata'], sort_keys=True)}")


def print_version(version):
    print_result(f"get {version}", lambda: kv.read_secret_version(PATH, version))


client = hvac.Client(
    url=os.environ["VAULT_ADDR"], token=os.environ["VAULT_TOKEN"], verify=os.environ.get("VAULT_CACERT") or True
)
kv = client.secrets.kv.v2
print_result("configure", lambda: kv.configure(max_versions=2))
print_result("configuration", kv.read_configuration)
for value in range(1, 4):
    print_result("put", lambda: kv.create_or_update_secret(PATH, {"value": value}))
    print_result("metadata", lambda: kv.read_secret_metadata(PATH))
for version in range(5):
    print_version(version)
print_result("raise max_versions", lambda: kv.update_metadata(PATH, max_versions=4))
print_result("delete", lambda: kv.delete_secret_versions(PATH, [1, 2, 9]))
print_version(2)
for value in range(4, 6):
    print_result("put", lambda: kv.create_or_update_secret(PATH, {"value": value}))
print_result("destroy", lambda: kv.destroy_secret_versions(PATH, [3]))
print_result("undelete", lambda: kv.undelete_secret_versions(PATH, [2, 3]))
print_version(2)
print_result("metadata", lambda: kv.read_secret_metadata(PATH))
print_result("lower max_versions", lambda: kv.update_metadata(PATH, max_versions=0))
print_version(2)
print_result("put", lambda: kv.create_or_update_secret(PATH, {"value": 6}))
print_result("metadata", lambda: kv.read_secret_metadata(PATH))

for method, custom_metadata in [
    ("post", {"a": "1", "b": "é"}), ("post", {"c": 3}), ("patch", {"d": "4"}), ("patch", {"c": None}),
    ("post", {"e": ""}), ("post", {"": "f"}), ("post", {"g": "\n"}), ("post", {"h": {}}), ("patch", None),
    ("post", {"i": "9"}), ("post", {}),
]:
    send_metadata(method, {"custom_metadata": custom_metadata})
    print_custom_metadata()
send_metadata("patch", {"max_versions": 2}, "hvac-versions/absent")
send_metadata("post", {}, "hvac-versions/absent")
print_result("metadata of an absent path", lambda: kv.read_secret_metadata("hvac-versions/absent"))

print_result("require cas", lambda: kv.configure(max_versions=2, cas_required=True))
print_result("configuration", kv.read_configuration)
print_result("put without cas", lambda: kv.create_or_update_secret(PATH, {"value": 7}))
print_result("create without cas", lambda: kv.create_or_update_secret("hvac-versions/b", {"value": 1}))
print_result("put with cas", lambda: kv.create_or_update_secret(PATH, {"value": 7}, cas=6))
print_result("reset", lambda: kv.configure(max_versions=0, cas_required=False))
print_result("configuration", kv.read_configuration)
print_result("put without cas", lambda: kv.create_or_update_secret(PATH, {"value": 8}))
