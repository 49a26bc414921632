"""A gateway is silent for an hour after the collector has discarded the end of its log. Needs root for tmpfs."""
import glob
import os
import shutil
import subprocess
import time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test, wait_until


def pause_after_discard(cluster, directory):
    def get_copy_size():
        return sum(map(os.path.getsize, glob.glob(f"{directory}/**/{os.path.basename(segment)}", recursive=True)))
    cluster.run_command("dev", "restart", "collector")
    cluster.put_secrets([f"early/{index}" for index in range(50)])
    time.sleep(12)
    segment = max(glob.glob(cluster.get_path("message-logs/*.msglog")), key=os.path.getsize)
    cluster.run_command("dev", "kill", "collector")
    cluster.put_secrets([f"late/{index}" for index in range(200)])
    cluster.run_command("dev", "kill", "gateway:0")
    cluster.run_command("dev", "restart", "gateway:0")
    cluster.run_command("dev", "restart", "collector")
    segment_size = os.path.getsize(segment)
    assert wait_until(lambda: get_copy_size() == segment_size, 25), (get_copy_size(), segment_size)
    time.sleep(0.2)
    cluster.run_command("dev", "pause", "gateway:0")
    if not IS_CONTROL:
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(directory).free - 65536), directory + "/filler"], check=True)
        assert wait_until(lambda: get_copy_size() < segment_size, 10)
        os.remove(directory + "/filler")
    print_log("the copy has", get_copy_size(), "of", segment_size, "bytes")
    time.sleep(8)
    names = [name for site in range(5) for name in list_site_processes(site)]
    cluster.set_clock_offset(names + ["collector-0", "all"], 3720)
    os.environ["CLOCK_OFFSET_FILE"] = cluster.clock_directory + "/all.toml"
    assert wait_until(lambda: get_copy_size() == 0, 60)
    time.sleep(6)
    cluster.run_command("dev", "resume", "gateway:0")
    wait_until(lambda: not os.path.exists(segment), 30)
    time.sleep(12)
    # The command compares the shifted clock with the times of files, and so would not wait for running nodes.
    cluster.run_command("dev", "down")
    result = cluster.run_command("audit", "--stopped", must_succeed=False)
    print_log(result.stdout[:1500])
    is_proved = result.returncode == 0 and "reconstructed" not in result.stdout
    print(f"expected: a proof without a lost log; actual: {is_proved}, and the gateway has the segment: {os.path.exists(segment)}")
    return int(not is_proved)


def run_scenario(cluster):
    cluster.start_cluster()
    directory = cluster.get_path("data/collector-0")
    cluster.run_command("dev", "kill", "collector")
    os.rename(directory, directory + ".saved")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", directory], check=True)
    try:
        shutil.copytree(directory + ".saved", directory, dirs_exist_ok=True)
        shutil.rmtree(directory + ".saved")
        return pause_after_discard(cluster, directory)
    finally:
        cluster.run_command("dev", "down", must_succeed=False)
        subprocess.run(["umount", directory], check=False)


run_test(run_scenario, ClockCluster)
