"""Builds and controls writer.go, a client of the Go library in $SOURCE_DIRECTORY."""
import json, os, subprocess


def build_writer(directory):
    source = os.path.abspath(os.environ["SOURCE_DIRECTORY"])
    with open(f"{directory}/overlay.json", "w") as overlay:
        json.dump({"Replace": {f"{source}/cmd/writer/main.go": os.path.join(os.path.dirname(os.path.abspath(__file__)), "writer.go")}}, overlay)
    subprocess.run(["go", "build", "-overlay", overlay.name, "-o", f"{directory}/writer", "./cmd/writer"], cwd=source, check=True)
    return f"{directory}/writer"


class Writer:
    def __init__(self, cluster):
        self.process = subprocess.Popen([build_writer(os.path.dirname(cluster.directory)), f"{cluster.directory}/client.toml"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.child_processes.append(self.process)
        self.process.stdout.readline()

    def run_command(self, line):
        print(line, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def close_client(self):
        self.process.stdin.close()
        self.process.wait(30)
