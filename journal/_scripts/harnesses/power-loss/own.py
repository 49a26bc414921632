#!/usr/bin/env python3
"""Usage: own.py OUTPUT_DIRECTORY. Checks version order, single application, refusals, settlement by check-and-set and irreversibility."""
import collections, glob, json, sys
ops = {}
for name in glob.glob(sys.argv[1] + "/*.jsonl"):
    for line in open(name):
        try: o = json.loads(line)
        except ValueError: continue
        ops[o["ID"]] = o
counts, by_path = collections.Counter(), collections.defaultdict(list)
def report(kind, *details):
    counts[kind] += 1
    if counts[kind] <= 3: print(kind, json.dumps(details)[:900])
for o in ops.values():
    if o["Kind"] != "list": by_path[o["Path"]].append(o)
for path, history in by_path.items():
    applied = {}
    for o in history:
        if o.get("Result") == "ok" and o.get("Value") and o.get("HasVersion"):
            if o["Value"] not in ops: report("unknown value", o); continue
            if applied.setdefault(o["Value"], o["Version"]) != o["Version"]: report("applied twice", o)
            if ops[o["Value"]].get("Result") in ("conflict", "unavailable", "notfound"): report("refused write applied", o, ops[o["Value"]])
    checked = [o for o in history if o.get("Result") == "ok" and o["Kind"] in ("cas", "replace", "patch")]
    for value, version in applied.items():
        o = ops[value]
        if o.get("Result") == "indeterminate":
            counts["(indeterminate applied)"] += 1
            for later in checked:
                if later["Call"] > o["Return"] and later["Version"] < version: report("unsettled by cas", o, version, later); break
    events = sorted([(o["Call"], 0, o["ID"]) for o in history if o["Return"]] + [(o["Return"], 1, o["ID"]) for o in history if o["Return"]])
    highest, erased, floors = 0, 0, {}
    for _, is_return, identifier in events:
        o = ops[identifier]
        if not is_return: floors[identifier] = highest, erased; continue
        floor, erased_floor = floors[identifier]; version = o.get("Version", 0)
        if o.get("State") == "none" and floor: report("not found after write", o)
        if not o.get("HasVersion") or o["Mode"] == "http" and o["Result"] == "conflict" and not version: continue
        if version < floor + (o["Result"] == "ok" and o["Kind"] in ("put", "cas", "replace", "patch")): report("stale version", floor, o)
        if o["Result"] == "ok" and version and version <= erased_floor and (o.get("State") in ("live", "soft") or o["Kind"] == "undelete"): report("resurrected", o)
        highest = max(highest, version)
        if o["Result"] == "ok" and (o["Kind"] in ("destroy", "purge") or o.get("State") in ("erased", "destroyed", "purged")): erased = max(erased, version)
print("own:", len(ops), dict(counts))
