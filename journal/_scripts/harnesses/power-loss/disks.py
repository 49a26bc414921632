"""Mounts data directories on disks that drop unsynced writes: DISK=ext4 (loop devices) or DISK=fuse (crashfs)."""
import concurrent.futures, fcntl, glob, os, shutil, signal, struct, subprocess, sys, time

DISK_KIND = os.environ.get("DISK", "ext4")
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def get_disk_kind(directory):
    """crashfs has no mmap, which a map server needs, so only nodes use it."""
    return DISK_KIND if os.path.basename(directory).startswith("node-") else "ext4"


def get_image_path(directory):
    return f"{os.path.dirname(os.path.dirname(directory))}/images/{os.path.basename(directory)}"


def mount_disk(directory):
    if get_disk_kind(directory) == "ext4":
        subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc", get_image_path(directory), directory], check=True)
        return
    with open(get_image_path(directory) + ".log", "a") as log:
        process = subprocess.Popen([os.environ["CRASHFS"], get_image_path(directory), directory], stdout=subprocess.PIPE, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})
    if process.stdout.readline() != b"mounted\n":
        raise RuntimeError(f"crashfs did not mount {directory}")
    open(get_image_path(directory) + ".pid", "w").write(str(process.pid))


def create_disk(directory):
    image = get_image_path(directory)
    os.makedirs(os.path.dirname(image), exist_ok=True)
    if get_disk_kind(directory) == "ext4":
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_journal_init=1,assume_storage_prezeroed=1", "-d", directory, image, "1500M"], check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(directory)
    else:
        os.rename(directory, image)
    os.mkdir(directory, 0o700)
    mount_disk(directory)


def is_running(process_id):
    try:
        return open(f"/proc/{process_id}/stat").read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{process_id}/task")) > 1
    except OSError:
        return False


def signal_crashfs(directory, signal_number):
    process_id = int(open(get_image_path(directory) + ".pid").read())
    os.kill(process_id, signal_number)
    return process_id


def wait_for_exit(process_id):
    while is_running(process_id):
        time.sleep(0.02)


def stop_disk(directory):
    """Discards the unsynced writes of directory, which must be a mount of create_disk."""
    if get_disk_kind(directory) == "fuse":
        signal_crashfs(directory, signal.SIGUSR1)
        return
    device = os.stat(directory).st_dev
    if open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file").read().strip() != get_image_path(directory):
        raise RuntimeError(f"{directory} is not on its own image")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def unmount_disk(directory):
    for _ in range(100):
        if not subprocess.run(["umount", "-c", directory], capture_output=True).returncode:
            break
        time.sleep(0.1)
    else:
        raise RuntimeError(f"umount of {directory} failed")
    if get_disk_kind(directory) == "fuse":
        wait_for_exit(int(open(get_image_path(directory) + ".pid").read()))


def map_concurrently(function, inputs):
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        return list(executor.map(function, inputs))


def get_process_id(cluster, name):
    try:
        process_id = int(open(f"{cluster}/run/{name}.pid").read().split()[0])
        return process_id if cluster in open(f"/proc/{process_id}/cmdline").read() else None
    except OSError:
        return None


def cut_power(cluster, names):
    """Kills the named processes, discards their unsynced writes and remounts their disks."""
    process_ids = [process_id for name in names if (process_id := get_process_id(cluster, name))]
    directories = [f"{cluster}/data/{name}" for name in names if os.path.exists(f"{cluster}/images/{name}")]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.02)
    map_concurrently(stop_disk, directories)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    for process_id in process_ids:
        wait_for_exit(process_id)
    map_concurrently(unmount_disk, directories)
    for directory in directories:
        mount_disk(directory)


if __name__ == "__main__":
    data_directories = glob.glob(os.path.abspath(sys.argv[2]) + "/data/*")
    if sys.argv[1] == "create":
        for data_directory in data_directories:
            create_disk(data_directory)
    else:
        mount_points = {line.split()[1] for line in open("/proc/mounts")}
        map_concurrently(unmount_disk, mount_points.intersection(data_directories))
