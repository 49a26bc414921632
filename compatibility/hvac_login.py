"""Logs in with each method, and renews, inspects and revokes the token.

The directory in argv[1] holds the credentials of the roles. The secret "login/a" must exist.
"""
import base64
import os
import pathlib
import sys

import hvac

directory = pathlib.Path(sys.argv[1])


def create_client():
    client = hvac.Client(url=os.environ["VAULT_ADDR"], verify=os.environ["VAULT_CACERT"])
    client.token = None
    return client


def read_credential(name):
    return (directory / name).read_text().strip()


def describe_call(call):
    try:
        call()
        return "success"
    except hvac.exceptions.VaultError as error:
        return type(error).__name__


def check_token(method, client):
    secrets = client.secrets.kv.v2
    value = base64.b64decode(secrets.read_secret_version("login/a")["data"]["data"]["value_base64"]).decode()
    write_result = describe_call(lambda: secrets.create_or_update_secret("login/a", {"value": "changed"}))
    lease = client.auth.token.renew_self(increment="10m")["auth"]["lease_duration"]
    ttl = client.auth.token.lookup_self()["data"]["ttl"]
    client.auth.token.revoke_self()
    print(method, value, write_result, 500 < ttl <= lease <= 600, client.is_authenticated())


client = create_client()
print("wrong secret ID", describe_call(lambda: client.auth.approle.login(read_credential("role-id"), "wrong")))
client.auth.approle.login(read_credential("role-id"), read_credential("secret-id"))
check_token("approle", client)

client = create_client()
print("wrong audience", describe_call(lambda: client.auth.jwt.jwt_login("jwt", read_credential("wrong-audience"))))
client.token = client.auth.jwt.jwt_login("jwt", read_credential("jwt"))["auth"]["client_token"]
check_token("jwt", client)

client = create_client()
client.auth.kubernetes.login("jwt", read_credential("jwt"))
check_token("kubernetes", client)

client = create_client()
client.auth.cert.login(cert_pem=str(directory / "client.pem"), key_pem=str(directory / "client.key"))
check_token("cert", client)
