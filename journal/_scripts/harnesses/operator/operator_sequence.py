#!/usr/bin/env python3
"""Usage: operator_sequence.py BINARY SEED STEP... Runs operator procedures under load, and compares
each export and offline recovery with a model. NEW_BINARY names the binary of the step `upgrade`, and AGECAT
a build of ../backup/agecat.go."""
import base64, collections, glob, json, os, random, re, shutil, subprocess, sys, threading, time
from local_cluster import *
random.seed(int(sys.argv[2]))
def run_sequence(c):
    run=c.run_command
    def try_command(*a,**k):
        r=run(*a,must_succeed=False,**k)
        if r.returncode: print_log("!! FAILED",a[:4],r.stdout[-1500:],r.stderr[-900:])
        return r
    c.start_cluster()
    print_log(c.directory)
    history=collections.defaultdict(list) # path: [start, end or None, value]
    def change(path,kind,gateway):
        value=None if kind!="put" else "%s-%x"%(path,random.getrandbits(48))
        entry=[time.time(),None,value]; history[path].append(entry)
        status,body=c.send_request(gateway,*{"put":("POST","data/"+path,{"data":{"value":value}}),"delete":("DELETE","data/"+path),"purge":("DELETE","metadata/"+path)}[kind])
        if status in(200,204): entry[1]=time.time()
        elif status not in (0,501) and is_new[0]: history[path].remove(entry)
        statuses[status]+=1
    statuses=collections.Counter(); is_new=["upgrade" not in sys.argv]
    def list_allowed(path,start,end):
        entries=list(history[path]); done=[e for e in entries if e[1] and e[1]<start]
        return {done[-1][2] if done else None}|{e[2] for e in entries if e[0]<end and (not e[1] or e[1]>=start)}
    for i in range(400): change("cold/%d"%i,"put",i%5)
    for i in range(0,400,7): change("cold/%d"%i,"delete",0)
    stop=threading.Event(); gate=threading.Event(); gate.set(); live_sites=[0,1,2,3,4]
    def run_load(n):
        for i in range(20000):
            if stop.wait(.1): return
            gate.wait()
            change("hot/%d/%d"%(n,random.randrange(250)),random.choice(["put"]*4+["delete"]+["purge"]*is_new[0]),random.choice([0,1,2]))
    key=c.root_directory+"/b.key"; recipient=subprocess.run([c.binary,"backup-key",key],capture_output=True,text=True).stdout.strip()
    def compare(name,actual,start,end):
        actual={p:json.loads(v)["value"] for p,v in actual.items() if p in history}
        wrong=[(p,actual.get(p),list_allowed(p,start,end)) for p in list(history) if actual.get(p) not in list_allowed(p,start,end)]
        if wrong: print_log("!!!! WRONG",name,len(wrong),wrong[:4])
    def check_export():
        start=time.time()
        r=subprocess.run([c.binary,"export","-","--dir",c.directory,"--recipient",recipient,"--concurrency","1","--retry-timeout","20s"],capture_output=True)
        if r.returncode: print_log("!! export",r.returncode,r.stderr[-400:]); return
        lines=subprocess.run([os.environ["AGECAT"],key],input=r.stdout,capture_output=True).stdout.splitlines()[1:]
        compare("export",{e["path"]:base64.b64decode(e["value_base64"]).decode() for e in map(json.loads,lines)},start,time.time()); statuses["export"]+=1
    def run_exports():
        for i in range(300):
            if stop.wait(8): return
            gate.wait(); check_export()
    for target,a in [(run_load,(n,)) for n in range(3)]+[(run_exports,())]: threading.Thread(target=target,args=a,daemon=True).start()
    def recover(directories):
        output=c.root_directory+"/recovered"; shutil.rmtree(output,ignore_errors=True)
        r=subprocess.run([c.binary,"recover","--key",c.get_path("keys"),"--writer-keys",c.get_path("keys/writer.keys"),"--all","--allow-stale","--output",output,*directories],capture_output=True,text=True)
        return r,list(map(json.loads,r.stdout.splitlines())),output
    for step in sys.argv[3:]:
        print_log("==",step); name,_,argument=step.partition("=")
        if name in("upgrade","recover"):
            gate.clear(); run("dev","down")
            if name=="upgrade": c.binary=os.environ["NEW_BINARY"]
            start=time.time(); r,entries,output=recover(glob.glob(c.get_path("data/node-*")))
            print_log("recover",r.returncode,[l for l in r.stderr.splitlines() if not l.startswith("opened")][-4:],[e for e in entries if e["status"]=="failed"][:2])
            compare("recover",{e["path"]:open(output+"/"+e["file"],errors="replace").read() for e in entries if "file" in e},start,start)
            current={e["path"]:e["write_id"] for e in entries if "file" in e}; counts=collections.defaultdict(list)
            for site in range(8):
                directories=glob.glob(c.get_path("data/node-%d-*"%site))
                for e in recover(directories)[1] if directories else []:
                    m=re.search(r"disks hold (\d+) of",e.get("error",""))
                    if m and m[1]!="0" and e["write_id"]!=current.get(e["path"]): counts["obsolete",site,e["path"]].append(-int(m[1]))
                    if e["write_id"]==current.get(e["path"]) and ("file" in e or m and m[1]!="0"): counts[e["path"]].append(int(m[1]) if m else 8)
            print_log("shares",collections.Counter(tuple(sorted(v)) for v in counts.values()))
            try_command("dev","up","--timeout","90s"); is_new[0]|=name=="upgrade"; gate.set()
        elif name=="authority":
            os.rename(c.get_path("keys/ca.key"),c.root_directory+"/old-ca.key")
            try_command("keys","authority","add",c.get_path("keys/ca.key")); time.sleep(3)
            c.tls_context.load_verify_locations(c.get_path("ca.pem"))
            files=glob.glob(c.get_path("keys/*.pem"))
            try_command("certificate","renew",*files,is_quiet=True); time.sleep(3)
            try_command("keys","sign"); try_command("keys","authority","retire",*files,is_quiet=True); time.sleep(3)
        elif name=="revoke":
            try_command("certificate","issue",argument,"--allow","read:*","--output-directory",c.root_directory); try_command("certificate","revoke",c.root_directory+"/"+argument+".pem")
        elif name in("rotate","retire"):
            files=sorted(glob.glob(c.get_path("config/node-%s.toml"%argument)))
            r=subprocess.run([c.binary,"keys","node",name,*files]+["--wait","40s"]*(name=="retire"),capture_output=True,text=True); print_log(r.returncode,r.stderr)
        elif name=="large":
            for i in range(40):
                path="large/%d/"%i+"p"*495; value="v"*65500
                if c.send_request(0,"POST","data/"+path,{"data":{"value":value}})[0]==200: history[path].append([0,1,value])
        elif name=="interrupt":
            seconds,*arguments=argument.split(); process=c.start_command(*arguments); time.sleep(float(seconds)); process.kill(); run("map","show")
        elif name=="lifetime": try_command("certificate","renew","--ttl",argument,*glob.glob(c.get_path("keys/*.pem")),is_quiet=True)
        elif name=="writer":
            previous=run("keys","writer","list").stdout.split()[0]; added=run("keys","writer","add").stdout.strip(); time.sleep(2)
            run("keys","writer","activate",added); time.sleep(2); try_command("keys","writer","rewrite","--concurrency",2)
            if not argument: try_command("keys","sign"); try_command("keys","writer","remove",previous,"--concurrency",1)
        elif name=="background": c.start_command(*argument.split())
        elif name=="undelete":
            for i in range(0,400,7):
                path="cold/%d"%i; entry=[time.time(),None,history[path][0][2]]; history[path].append(entry)
                if try_command("undelete",path,is_quiet=True).returncode==0: entry[1]=time.time()
        elif name=="sleep": time.sleep(int(argument))
        elif name=="check":
            try_command("status","--wait-healthy","70s"); check_export(); print_log(dict(statuses)); statuses.clear()
        else: try_command(*step.split())
    stop.set(); return 0
run_test(run_sequence)
