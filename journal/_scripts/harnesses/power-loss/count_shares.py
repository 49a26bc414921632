"""Usage: count_shares.py BINARY CLUSTER OUTPUT_DIRECTORY. Exits with 1 if a final read failed or a live secret has under 16 shares on disk."""
import collections, json, sys
from cluster import Cluster, map_concurrently
cluster = Cluster(*sys.argv[1:3])
cluster.load_settings()
counts = sum(map(collections.Counter, map_concurrently(cluster.count_shares_on_disks, range(len(cluster.cluster_map["sites"])))), collections.Counter())
reads = [read for read in map(json.loads, open(sys.argv[3] + "/final.jsonl")) if read["Return"]]
live_paths = [read["Path"] for read in reads if read.get("State") == "live"]
incomplete_paths = [path for path in live_paths if counts[path] < 16]
print("shares on disk of live paths:", collections.Counter(counts[path] for path in live_paths), incomplete_paths[:5])
sys.exit(bool(incomplete_paths) or any(read["Result"] != "ok" for read in reads))
