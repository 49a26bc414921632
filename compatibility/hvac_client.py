"""Make KV version 2 calls with hvac, and print a transcript that is the same for every compatible server."""

import json
import os

import hvac


def print_result(name, call):
    try:
        print(f"{name}: {json.dumps(call(), sort_keys=True)}")
    except hvac.exceptions.VaultError as error:
        print(f"{name}: {type(error).__name__}")


client = hvac.Client(url=os.environ["VAULT_ADDR"], token=os.environ["VAULT_TOKEN"], verify=os.environ.get("VAULT_CACERT") or True)
kv = client.secrets.kv.v2
print_result("authenticated", client.is_authenticated)
print_result("sealed", client.sys.is_sealed)
print_result("get absent", lambda: kv.read_secret_version("hvac/a"))
print_result("create", lambda: kv.create_or_update_secret("hvac/a", {"text": "<é>", "number": 12}, cas=0)["data"]["version"])
print_result("create again", lambda: kv.create_or_update_secret("hvac/a", {"text": "other"}, cas=0))
print_result("patch", lambda: kv.patch("hvac/a", {"added": [1, None]})["data"]["version"])
print_result("get", lambda: kv.read_secret_version("hvac/a")["data"]["data"])
print_result("put nested", lambda: kv.create_or_update_secret("hvac/b/c d", {"x": 1})["data"]["version"])
print_result("metadata", lambda: kv.read_secret_metadata("hvac/a")["data"]["current_version"])
for directory in ["hvac", "hvac/b/", "hvac/absent"]:
    print_result(f"list {directory}", lambda: kv.list_secrets(directory)["data"]["keys"])
print_result("list root", lambda: "hvac/" in kv.list_secrets("")["data"]["keys"])
print_result("delete", lambda: kv.delete_latest_version_of_secret("hvac/a").status_code)
print_result("get deleted", lambda: kv.read_secret_version("hvac/a"))
print_result("undelete", lambda: kv.undelete_secret_versions("hvac/a", [2]).status_code)
print_result("get restored", lambda: kv.read_secret_version("hvac/a")["data"]["data"])
print_result("delete versions", lambda: kv.delete_secret_versions("hvac/a", [1, 2]).status_code)
print_result("destroy", lambda: kv.destroy_secret_versions("hvac/a", [2]).status_code)
print_result("destroyed", lambda: kv.read_secret_metadata("hvac/a")["data"]["versions"]["2"]["destroyed"])
print_result("delete metadata", lambda: kv.delete_metadata_and_all_versions("hvac/a").status_code)
print_result("deleted metadata", lambda: kv.read_secret_metadata("hvac/a"))
client.token = "unknown"
print_result("authenticated with an unknown token", client.is_authenticated)
print_result("get with an unknown token", lambda: kv.read_secret_version("hvac/b/c d"))
