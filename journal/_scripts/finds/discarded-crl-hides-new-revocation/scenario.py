"""A CRL revokes certificate 2, and omits certificate 1, as it would after the expiry or the release of that one.

The dates of the first, the second or both CRLs are 2 hours ahead. CONTROL=1 dates all correctly. It takes 5.5 minutes.
"""
import time
from local_cluster import IS_CONTROL, run_test
from status_fixture import Issuer

OFFSET_SECONDS = 0 if IS_CONTROL else 7200
OFFSETS_BY_NAME = {"first": (OFFSET_SECONDS, 0), "second": (0, OFFSET_SECONDS), "both": (OFFSET_SECONDS, OFFSET_SECONDS)}


def run_scenario(cluster):
    cluster.start_cluster("--sites", 4)
    issuers = []
    for name, (first_offset, second_offset) in OFFSETS_BY_NAME.items():
        issuer = Issuer(cluster, name)
        issuer.publish_document(issuer.create_list({1: "certificateHold"}, first_offset, 86400))
        assert (issuer.get_login_status(1), issuer.get_login_status(2)) == (403, 200)
        time.sleep(2)
        issuer.publish_document(issuer.create_list({2: "keyCompromise"}, second_offset, 86400))
        issuers.append(issuer)
    time.sleep(303)
    statuses = {issuer.name: issuer.get_login_status(2) for issuer in issuers}
    print("expected: 403 for a certificate 303 s after its revocation; actual, by the CRL with a future date:", statuses)
    return 1 if 200 in statuses.values() else 0 if set(statuses.values()) <= {403, 503} else 2


run_test(run_scenario)
