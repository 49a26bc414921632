"""A Cluster whose processes each have their own wall clock, through shift_clock.c. The machine's clock is unchanged."""
import os, struct, subprocess
from local_cluster import Cluster

DAY_SECONDS = 86400
SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))


def list_site_processes(site):
    return [f"node-{site}-0-{member}" for member in range(10)] + [f"gateway-{site}"]


class ClockCluster(Cluster):
    def __init__(self, binary):
        super().__init__(binary)
        self.clock_directory = os.path.join(self.root_directory, "clocks")
        os.mkdir(self.clock_directory)
        library = os.path.join(self.root_directory, "shift_clock.so")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, SCRIPT_DIRECTORY + "/shift_clock.c"], check=True)
        os.environ.update(LD_PRELOAD=library, CLOCK_DIRECTORY=self.clock_directory)
        self.set_clock_offset([name for site in range(9) for name in list_site_processes(site)] + ["collector-0"], 0)

    def set_clock_offset(self, process_names, offset_seconds):
        for name in process_names:
            descriptor = os.open(f"{self.clock_directory}/{name}.toml", os.O_WRONLY | os.O_CREAT)
            os.pwrite(descriptor, struct.pack("q", int(offset_seconds)), 0)
            os.close(descriptor)

    def start_aged_cluster(self, age_days, *options):
        """Creates the cluster age_days ago, so that its certificates have that age, and starts it with correct clocks."""
        self.set_clock_offset(["all"], -age_days * DAY_SECONDS)
        os.environ["CLOCK_OFFSET_FILE"] = self.clock_directory + "/all.toml"
        self.run_command("dev", "up", *options)
        self.run_command("dev", "down")
        del os.environ["CLOCK_OFFSET_FILE"]
        self.start_cluster()
