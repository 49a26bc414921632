#!/usr/bin/env python3
# Times one cluster under several CPU placements. Each call starts at another variant.
import os,sys,subprocess as sp,json,re,tempfile,time
sv=os.path.abspath('sv'); d=tempfile.mkdtemp()+'/c'
n=int(open('/tmp/n').read()) if os.path.exists('/tmp/n') else 0; open('/tmp/n','w').write(str(n+1))
def run(*a): return sp.run([sv,*a,'--dir',d],capture_output=True,text=True).stdout
def stat(): return [[int(x) for x in l.split()[1:9]] for l in open('/proc/stat') if l.startswith('cpu')]
run('dev','up','--sites','12','--netns'); run('bench','--http','--concurrency','2400','--secrets','20000','--duration','0'); run('status','--wait-healthy','1m')
P={}
for l in sp.getoutput('ps -eo pid,args').split('\n'):
    f=l.split()
    if len(f)>2 and f[1]==sv: P.setdefault(f[2],[]).append((int(f[0]),[int(x) for x in re.findall(r'\d+',f[-1].split('/')[-1])]))
irq=max((int(x),i) for l in open('/proc/interrupts') if 'req.' in l for i,x in enumerate(l.split()[1:33]))[1]
C=[c for c in range(32) if c!=irq]
def aff(p,s):
    for t in os.listdir(f'/proc/{p}/task'):
        try: os.sched_setaffinity(int(t),s)
        except OSError: pass
def place(v):
    ALL=range(32) if v=='base' else C
    node=lambda s,m:[ALL[(s*10+m)%len(ALL)]]; gw=lambda s:ALL; router=rest=ALL
    if v.startswith('ded'): node=lambda s,m:[C[(s*10+m)%18]]; gw=lambda s:C[18:26]; router=C[26:30]; rest=C[18:26]+C[30:]
    if v=='rtr': node=lambda s,m:[C[(s*10+m)%27]]; gw=lambda s:C[:27]; router=C[27:]; rest=C[:27]
    if v=='float': node=lambda s,m:C
    if v=='pair': node=lambda s,m:C[s%6*5:][:5]; gw=lambda s:C[s%6*5:][:5]
    for p,x in P['node']: aff(p,node(x[0],x[2]))
    for p,x in P['gateway']:
        aff(p,gw(x[0]))
        for t in os.listdir(f'/proc/{p}/task'): sp.run(['ionice','-c','1' if v=='io' else '0','-p',t],capture_output=True)
    for p,x in P['dev']: aff(p,router)
    for p,x in P['collector']+P['map-service']: aff(p,rest)
    return ','.join(map(str,rest))
def wait(k): return [sum(int(open(f'/proc/{p}/task/{t}/schedstat').read().split()[1]) for t in os.listdir(f'/proc/{p}/task'))/1e6 for p,x in P[k]]
V=sys.argv[1:]; print('irq cpu',irq)
for v in V[n%len(V):]+V[:n%len(V)]:
    b=sp.Popen(['taskset','-c',place(v),sv,'bench','--dir',d,'--http','--concurrency','2400','--rate','4800','--zipf','0','--warmup','2500ms','--duration','4500ms','--json'],stdout=open('/tmp/r.json','w'),stderr=sp.DEVNULL)
    time.sleep(3); a=stat(); w0={k:wait(k) for k in('node','gateway')}; time.sleep(4); z=stat()
    w={k:sorted((y-x)/4 for x,y in zip(w0[k],wait(k))) for k in w0}; b.wait()
    D=[[y-x for x,y in zip(p,q)] for p,q in zip(a,z)]; busy=[100-100*(r[3]+r[4])/sum(r) for r in D]; s=sorted(busy[1:])
    t=json.load(open('/tmp/r.json'))['total']; L=lambda k:'%.0f/%.0f'%(t[k]['latency_ms']['p50'],t[k]['latency_ms']['p99'])
    print(v,'read',L('reads'),'write',L('writes'),'busy %.0f (%.0f..%.0f,%.0f irq %.0f) steal %.1f%%'%(busy[0],s[0],s[-4],s[-1],busy[irq+1],100*D[0][7]/sum(D[0])),'runq ms/s node %.0f,%.0f gw %.0f'%(w['node'][60],w['node'][-1],w['gateway'][6]))
run('dev','down'); sp.run(['rm','-rf',d])
