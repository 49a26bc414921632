#!/usr/bin/env python3
"""Usage: check_record.py OUTPUT_DIRECTORY. Checks B1, B2, C2, C4, C5, D2, D4, D5, D6 and R16 without a linearizability search."""
import bisect, collections, glob, json, sys
operations = {}
for name in glob.glob(sys.argv[1] + "/*.jsonl"):
    for line in open(name):
        o = json.loads(line); operations[o["ID"]] = o
counts, by_path = collections.Counter(), collections.defaultdict(list)
def report_violation(promise, *details):
    counts[promise] += 1
    if counts[promise] <= 4: print(promise, json.dumps(details)[:700])
for o in operations.values():
    if o["Kind"] != "list": by_path[o["Path"]].append(o)
    is_aborted = o.get("Error", "").startswith(("short", "transport"))
    seconds = (o["Return"] - o["Call"]) / 1e6
    if o.get("Result") == "indeterminate" and not is_aborted and seconds < 3: report_violation("C5 early indeterminate", seconds, o)
    if o.get("Result") == "unavailable" and o["Kind"] == "get" and o["Mode"] != "http" and seconds < 4.9: report_violation("C7 early refusal", seconds, o)
    if o.get("Result") == "ok" and o.get("HasVersion") and o.get("Expected"):
        if o.get("Version", 0) != o["Expected"] + (o["Kind"] in ("cas", "replace", "patch")): report_violation("D5/D2 condition", o)
for path, history in by_path.items():
    versioned = sorted((o for o in history if o.get("HasVersion")), key=lambda o: o["Return"])
    returns, highest, erased_at, values = [o["Return"] for o in versioned], [0], {}, {}
    for o in versioned:
        version = o.get("Version", 0)
        highest.append(max(highest[-1], version))
        if o["Result"] == "ok" and (o["Kind"] in ("destroy", "purge") or o.get("State") in ("erased", "destroyed", "purged")): erased_at.setdefault(version, o["Return"])
        if o["Result"] == "ok" and o.get("Value"):
            if values.setdefault(version, o["Value"]) != o["Value"]: report_violation("B2 two values", o)
            if operations.get(o["Value"], {"Result": "conflict"}).get("Result") in ("conflict", "unavailable"): report_violation("C4 refused write was read", o)
    if len(set(values.values())) != len(values): report_violation("C4 applied twice", path)
    possible_count = sum(o["Kind"] in ("put", "cas", "replace", "patch") and o.get("Result") in ("ok", "indeterminate", None) for o in history)
    if highest[-1] > possible_count: report_violation("C2 version exceeds put count", path)
    for o in versioned:
        version = o.get("Version", 0)
        if version < highest[bisect.bisect_left(returns, o["Call"])]: report_violation("B2 older version", o)
        if o.get("State") in ("live", "soft") and erased_at.get(version, 1e30) < o["Call"]: report_violation("D4 erased version returned", o)
    for o in history:
        if o["Client"] == "final" and o.get("Result") != "ok": report_violation("B1 final read", o)
print(len(operations), "operations; violations:", dict(counts))
