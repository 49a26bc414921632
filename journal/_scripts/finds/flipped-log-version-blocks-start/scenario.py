"""One bit flips in the version byte of a stopped node's latest message log segment. CONTROL=1 flips one in the preceding byte."""
import glob
import os
import signal

from cluster import SetupError, run_scenario, wait_until

NODE_NAME, VERSION_OFFSET = "node-0-0-4", 7


def flip_version_bit(cluster, is_control):
    cluster.start_cluster("--sites", "4")
    cluster.put_secrets({f"accounts/{index}": "value" for index in range(10)})
    os.kill(cluster.get_process_id(NODE_NAME), signal.SIGTERM)
    if not wait_until(lambda: not cluster.get_process_id(NODE_NAME), 30, 0.1):
        raise SetupError("the node did not stop")
    with open(max(glob.glob(cluster.get_data_directory(0, 4) + "/message-log/*.msglog")), "r+b") as file:
        magic = bytearray(file.read(VERSION_OFFSET + 1))
        print("magic:", bytes(magic))
        magic[VERSION_OFFSET - is_control] ^= 0x40
        file.seek(0)
        file.write(magic)
    for _ in range(3):
        cluster.run_command("dev", "up", "--timeout", "15s", must_succeed=False)
    is_serving = bool(wait_until(lambda: cluster.get_status()["groups"][0]["nodes"][4], 5))
    print(cluster.read_log(NODE_NAME)[-1][:400])
    return int(not is_serving), f"expected: the node serves after one flipped bit in its message log; actual: serving is {is_serving}"


run_scenario(flip_version_bit)
