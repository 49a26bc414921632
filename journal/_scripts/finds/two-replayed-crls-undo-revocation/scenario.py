"""An issuer has put a certificate on hold, released it, and then revoked it. The first two CRLs are replayed in order.

CONTROL=1 replays only the second. The short validity periods only make the gateway fetch before 5 minutes.
"""
import time
from local_cluster import IS_CONTROL, run_test
from status_fixture import Issuer


def run_scenario(cluster):
    cluster.start_cluster("--sites", 4)
    issuer = Issuer(cluster, "batch")
    hold_list = issuer.create_list({1: "certificateHold"}, -600, 40)
    release_list = issuer.create_list({}, -300, 3600)
    issuer.publish_document(issuer.create_list({1: "keyCompromise"}, -5, 15))
    assert (issuer.get_login_status(1), issuer.get_login_status(2)) == (403, 200)
    time.sleep(18)
    if not IS_CONTROL:
        issuer.publish_document(hold_list)
    assert issuer.get_login_status(1) == 403
    time.sleep(26)
    issuer.publish_document(release_list)
    status = issuer.get_login_status(1)
    print("expected: 403 for a certificate whose revocation the gateway has seen; actual:", status)
    return {403: 0, 503: 0, 200: 1}.get(status, 2)


run_test(run_scenario)
