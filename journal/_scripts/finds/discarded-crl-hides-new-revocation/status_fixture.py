"""An issuer that publishes CRLs and OCSP responses from memory, and logs its certificates in at gateway 0."""
import datetime, http.client, http.server, json, os, ssl, subprocess, threading, time

DOCUMENTS = {}


class DocumentHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        content = DOCUMENTS[self.path.split("/")[1]]
        self.send_response(200)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)
    do_POST = do_GET

    def log_message(self, *_):
        pass


SERVER = http.server.ThreadingHTTPServer(("127.0.0.1", 0), DocumentHandler)
threading.Thread(target=SERVER.serve_forever, daemon=True).start()


def format_time(offset_seconds):
    return time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + offset_seconds))


class Issuer:
    """Its certificates have the serial numbers 1 to 3."""

    def __init__(self, cluster, name, key_options="rsa:2048", version=2, is_ocsp=False, subject="/CN=authority"):
        self.cluster, self.name, self.directory = cluster, name, os.path.join(cluster.root_directory, name)
        os.mkdir(self.directory)
        url = "http://127.0.0.1:%d/%s" % (SERVER.server_port, name)
        self.write_file("number", "01\n")
        self.write_file("authority.cnf", "[ca]\ndefault_ca=a\n[a]\ndatabase=index\ndefault_md=default\ncertificate=authority.pem\n"
                        "private_key=authority.key\n" + "crlnumber=number\n" * (version == 2))
        self.write_file("extensions", "extendedKeyUsage=clientAuth\n%sURI:%s\n" % ("authorityInfoAccess=OCSP;" if is_ocsp else "crlDistributionPoints=", url))
        self.run_openssl("req -utf8 -x509 -newkey %s -nodes -keyout authority.key -out authority.pem -subj %s" % (key_options, subject))
        self.run_openssl("req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout leaf.key -out leaf.csr -subj /CN=leaf")
        for serial in (1, 2, 3):
            self.run_openssl("x509 -req -in leaf.csr -CA authority.pem -CAkey authority.key -set_serial %d -extfile extensions -out %d.pem" % (serial, serial))
        cluster.run_command("role", "set", name, "--method", "cert", "--allow", "read:app", "--subject", "leaf",
                            "--authority-file", self.directory + "/authority.pem", is_quiet=True)

    def write_file(self, name, content):
        with open(os.path.join(self.directory, name), "w") as output_file:
            output_file.write(content)

    def run_openssl(self, arguments):
        return subprocess.run(["openssl", *arguments.split()], cwd=self.directory, check=True, capture_output=True).stdout

    def create_list(self, reasons_by_serial, start_offset_seconds, end_offset_seconds, options=""):
        self.write_file("index", "".join("R\t%s\t%s,%s\t%02X\tunknown\t/CN=leaf\n" % (format_time(86400), format_time(start_offset_seconds), reason, serial)
                                         for serial, reason in reasons_by_serial.items()))
        return self.run_openssl("ca -config authority.cnf -gencrl -crl_lastupdate %s -crl_nextupdate %s %s"
                                % (format_time(start_offset_seconds), format_time(end_offset_seconds), options))

    def publish_document(self, content):
        DOCUMENTS[self.name] = content

    def get_login_status(self, serial):
        context = ssl.create_default_context(cafile=self.cluster.get_path("ca.pem"))
        context.load_cert_chain("%s/%d.pem" % (self.directory, serial), self.directory + "/leaf.key")
        connection = http.client.HTTPSConnection(self.cluster.gateways[0], context=context, timeout=30)
        connection.request("POST", "/v1/auth/cert/login", json.dumps({"name": self.name}))
        return connection.getresponse().status
