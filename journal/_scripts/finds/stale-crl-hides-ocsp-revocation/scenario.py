"""Certificate logins against the PKI of a Vault, `openssl ocsp`, and URLs that never answer. Usage: certificates.py BINARY"""
import concurrent.futures, http.client, json, os, socket, ssl, subprocess, time, urllib.request
from local_cluster import IS_CONTROL, print_log, run_test, wait_until


def reserve_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def run_scenario(cluster):
    vault_port, responder_port = reserve_port(), reserve_port()
    silent_listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    silent_url, vault_url = "http://127.0.0.1:%d/" % silent_listener.getsockname()[1], "http://127.0.0.1:%d/v1/" % vault_port
    cluster.children.append(subprocess.Popen(["vault", "server", "-dev", "-dev-no-store-token", "-dev-root-token-id=root",
        "-dev-listen-address=127.0.0.1:%d" % vault_port], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    cluster.start_cluster()

    def call_vault(route, **body):
        content = urllib.request.urlopen(urllib.request.Request(vault_url + route, json.dumps(body).encode(), {"X-Vault-Token": "root"})).read()
        return json.loads(content)["data"] if content else None

    def write_file(name, text):
        with open(os.path.join(cluster.root_directory, name), "w") as file:
            file.write(text)
        return file.name

    def log_in(issued):
        context = ssl.create_default_context(cafile=cluster.get_path("ca.pem"))
        context.load_cert_chain(issued["file"])
        connection, start_time = http.client.HTTPSConnection(cluster.gateways[0], context=context, timeout=40), time.time()
        connection.request("POST", "/v1/auth/cert/login", "{}")
        return connection.getresponse().status, round(time.time() - start_time, 1)

    call_vault("sys/mounts/root", type="pki", config={"max_lease_ttl": "1000h"})
    root = call_vault("root/root/generate/internal", common_name="root", key_type="ec", ttl="900h")
    call_vault("root/config/urls", crl_distribution_points=vault_url + "root/crl", ocsp_servers=vault_url + "root/ocsp")
    cluster.run_command("role", "set", "web", "--method", "cert", "--allow", "read:web", "--subject", "*", "--authority-file", write_file("root.pem", root["certificate"]))

    def issue_leaf(mount, crl_url=None, ocsp_url=None, crl_settings=None, key_type="ec"):
        call_vault("sys/mounts/" + mount, type="pki", config={"max_lease_ttl": "1000h"})
        request = call_vault(mount + "/intermediate/generate/exported", common_name=mount, key_type=key_type)
        signed = call_vault("root/root/sign-intermediate", csr=request["csr"], ttl="800h")
        call_vault(mount + "/intermediate/set-signed", certificate=signed["certificate"])
        call_vault(mount + "/config/urls", crl_distribution_points=vault_url + mount + "/crl" if crl_url is None else crl_url,
                   ocsp_servers=vault_url + mount + "/ocsp" if ocsp_url is None else ocsp_url)
        if crl_settings:
            call_vault(mount + "/config/crl", **crl_settings)
        call_vault(mount + "/roles/web", allow_any_name=True, key_type="ec")
        issued = call_vault(mount + "/issue/web", common_name="web.example", ttl="10h")
        issued["file"] = write_file(mount + ".pem", "\n".join([issued["certificate"], signed["certificate"], issued["private_key"]]))
        issued["issuer"], issued["issuer_file"] = signed, write_file(mount + "-issuer.pem", signed["certificate"] + "\n" + request["private_key"])
        return issued

    failures = []

    def check_login(name, issued, expected):
        result = log_in(issued)
        print_log(name, "expected", expected, "actual", result)
        if result[0] != expected:
            failures.append("%s: %d" % (name, result[0]))

    withdrawn = issue_leaf("withdrawn")
    call_vault("root/revoke", serial_number=withdrawn["issuer"]["serial_number"])
    check_login("revoked intermediate", withdrawn, 403)
    for name, options in {"both": {}, "crl": {"ocsp_url": ""}, "ocsp": {"crl_url": ""}, "rsa": {"crl_url": "", "key_type": "rsa"},
                          "ed25519": {"key_type": "ed25519"}, "auto-rebuild": {"crl_settings": {"auto_rebuild": not IS_CONTROL}},
                          "crl-disabled": {"crl_settings": {"disable": not IS_CONTROL}}}.items():
        check_login("valid " + name, issue_leaf("valid-" + name, **options), 200)
        revoked = issue_leaf("revoked-" + name, **options)
        call_vault("revoked-" + name + "/revoke", serial_number=revoked["serial_number"])
        check_login("revoked " + name, revoked, 403)

    issued = issue_leaf("openssl", crl_url="", ocsp_url="http://127.0.0.1:%d/" % responder_port)
    index_file = write_file("index.txt", "V\t400101000000Z\t\t%s\tunknown\t/CN=web.example\n" % issued["serial_number"].replace(":", "").upper())
    cluster.children.append(subprocess.Popen(["openssl", "ocsp", "-port", str(responder_port), "-index", index_file, "-CA", issued["issuer_file"],
        "-rsigner", issued["issuer_file"], "-ndays", "1"] + ["-resp_no_certs"] * IS_CONTROL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(3)
    check_login("valid, response with the certificate of the intermediate", issued, 200)

    for name, options in {"silent-crl": {"crl_url": silent_url}, "silent-ocsp": {"ocsp_url": silent_url}}.items():
        issued = issue_leaf(name, **({} if IS_CONTROL else options))
        for _ in range(3):
            check_login("valid " + name, issued, 200)
            time.sleep(5.5)
    os.system("grep -h 'revocation status' %s/logs/gateway* | cut -c1-300" % cluster.directory)
    print("expected: 200 for each valid and 403 for each revoked certificate; actual:", failures or "as expected")
    return int(bool(failures))


run_test(run_scenario)
