"""Returns handed-off stripes while one member of the handoff group has no route to other sites."""
import json, subprocess, time
from cluster import SetupError, log_message, run_paced, run_scenario


def run_returns(cluster, is_control):
    cluster.run_command("dev", "kill", "site:1")
    time.sleep(2)
    run_paced(cluster.put_secret, [f"key/{index}" for index in range(400)], 100)
    time.sleep(5)
    group = max(cluster.get_status()["groups"], key=lambda group: group["handed_off_stripes"])
    site, initial_count = group["site_index"], group["handed_off_stripes"]
    if initial_count < 20:
        raise SetupError(f"site {site} holds {initial_count} handed-off stripes, expected at least 20")
    if is_control:
        cluster.run_command("dev", "kill", f"node:{site}/0/5")
    else:
        address = json.loads(cluster.read_file("cluster.json"))["groups"][site]["addresses"][5].split(":")[0]
        block = json.loads(cluster.read_file("dev.json"))["address_block"]
        remote = ",".join(other["addresses"][0].rsplit(".", 1)[0] + ".0/24" for index, other in
                          enumerate(json.loads(cluster.read_file("cluster.json"))["groups"]) if index != site)
        subprocess.run(["nsenter", f"--net=/run/netns/sharevault-{block}-site{site}", "nft", "-f", "-"], check=True, text=True, input=f"""
            table ip uplink {{
              chain input {{ type filter hook input priority 0; ip daddr {address} ip saddr {{ {remote} }} drop; }}
              chain output {{ type filter hook output priority 0; ip saddr {address} ip daddr {{ {remote} }} drop; }}
            }}\n""")
    cluster.run_command("dev", "restart", "site:1")
    for _ in range(7):
        time.sleep(10)
        group = cluster.get_status()["groups"][site]
        log_message({name: group[name] for name in ("members", "handed_off_stripes", "handoff_return_bytes")})
        if group["handed_off_stripes"] == 0:
            break
    return group["handed_off_stripes"] == 0, f"expected 0 of {initial_count} stripes in handoff site {site}; actual {group['handed_off_stripes']}"


run_scenario(run_returns, "--netns", "--sites", "5")
