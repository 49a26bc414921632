"""16 callers that stop reading their listings make a gateway refuse the listings of all tokens."""
import json, time
from cluster import IS_CONTROL, run_scenario

PATH_COUNT = 10_000
READER_COUNT = 16


def check_listings(cluster):
    cluster.start_servers()
    with open(cluster.root + "/secrets.jsonl", "w") as file:
        for index in range(PATH_COUNT):  # Long names replace a larger number of paths.
            print(json.dumps({"path": f"large/{index:05}" + "x" * 490, "value": "secret"}), file=file)
        print(json.dumps({"path": "small/1", "value": "secret"}), file=file)
    cluster.require_command("import", file.name, "--max-queueing-delay", "0")
    token = cluster.require_command("token", "create", "reports", "--allow", "read:large", "--rate-limit", "5").strip()
    readers = []
    for _ in range(READER_COUNT):
        readers.append(cluster.open_connection(0))
        cluster.start_request(readers[-1], "LIST", "metadata/large", token=token)
        response = readers[-1].getresponse()
        if IS_CONTROL:
            response.read()
        readers.append(response)
        time.sleep(0.25)
    other, statuses = cluster.open_connection(0), []
    for _ in range(30):
        statuses.append(cluster.send_request(other, "LIST", "metadata/small")[0])
        time.sleep(1)
    print("/readyz:", (cluster.start_request(other, "GET", "/readyz"), other.getresponse().status)[1])
    refused_count = len(statuses) - statuses.count(200)
    print(f"expected: another token lists one path; actual: {refused_count} of {len(statuses)} listings in 30 s refused, statuses {sorted(set(statuses))}")
    return int(refused_count > len(statuses) // 2)


run_scenario(check_listings)
