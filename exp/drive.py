#!/usr/bin/env python3
# drive.py up DIR [dev up flags] | load DIR RATE SECONDS VARIANT...: switches variants in one cluster
import sys,os,subprocess as sp,mmap,struct,time,ctypes,glob,array,collections
KN='slack raw async delay procs tick trace align a b c d'.split()
H='read write rexcess wexcess start floor collapse logwait op plain other call gwwake nodewake flush router sync noderead contended'.split()
SIZE=4096+32*32*1024
d=sys.argv[2]; sv=os.environ.get('SV',os.getcwd()+'/sv'); os.environ['SVEXP']=f='/dev/shm/speed-exp'
if sys.argv[1]=='up':
    open(f,'wb').write(bytes(SIZE)); sp.run([sv,'dev','up','--dir',d]+sys.argv[4:],stdout=sp.DEVNULL,check=True)
    sp.run(os.environ.get('CLIENT','').split()+[sv,'bench','--dir',d,'--http','--concurrency','1024','--secrets',sys.argv[3],'--duration','0'],stdout=sp.DEVNULL,stderr=sp.DEVNULL); sys.exit()
m=mmap.mmap(os.open(f,os.O_RDWR),SIZE)
rate,secs,variants=sys.argv[3],float(sys.argv[4]),sys.argv[5:]
cpus=sorted(os.sched_getaffinity(0))
b=sp.Popen(os.environ.get('CLIENT','').split()+[sv,'bench','--dir',d,'--http','--concurrency',os.environ.get('WORKERS','2400'),'--rate',rate,'--zipf','0','--warmup','0','--duration','900s']+os.environ.get('FLAGS','').split(),stdout=sp.DEVNULL,stderr=sp.DEVNULL)
kinds=collections.defaultdict(list)
for pid in [int(open(p).readline()) for p in glob.glob(d+'/run/*.pid')]+[b.pid]:
    a=open(f'/proc/{pid}/cmdline').read().split('\0'); kinds['bench' if pid==b.pid else a[2] if a[1]=='dev' else a[1]].append(pid)
open('/tmp/speed-kinds','w').write(''.join(f'{p} sv {k}\n' for k in kinds for p in kinds[k]))
libc=ctypes.CDLL(None); home={p:os.sched_getaffinity(p) for k in kinds for p in kinds[k]}
def tids(p): return map(int,os.listdir(f'/proc/{p}/task'))
def attr(kind,us,policy=0):
    for p in kinds[kind]:
        for t in tids(p): libc.syscall(314,t,struct.pack('IIQiIQQQ',48,policy,0,os.getpriority(0,t),0,us*1000,0,0),0)
def pin(kind,fn):
    for i,p in enumerate(kinds[kind]):
        for t in tids(p): os.sched_setaffinity(t,fn(i,p))
def nice(kind,n):
    for p in kinds[kind]:
        for _ in range(3):
            try: open(f'/proc/{p}/autogroup','w').write(str(n)); break
            except OSError: time.sleep(.1)
def slack(kind,us):
    for p in kinds[kind]:
        for t in tids(p): open(f'/proc/{t}/timerslack_ns','w').write(str((us or 500)*1000))
def spread(i,p): return {cpus[(2*i)%len(cpus)],cpus[(2*i+1)%len(cpus)]}
router=[k for k in kinds if 'rout' in k]+['none']
ACT={'ns':lambda v:attr('node',v),'gs':lambda v:attr('gateway',v),'bs':lambda v:attr('bench',v),'rs':lambda v:attr(router[0],v),
 'unpin':lambda v:pin('node',lambda i,p:cpus if v else home[p]),'gpin':lambda v:pin('gateway',spread if v else lambda i,p:home[p]),
 'bpin':lambda v:pin('bench',lambda i,p:cpus[24:31] if v else cpus),'gnice':lambda v:nice('gateway',-v),'cnice':lambda v:nice('collector',v),'nts':lambda v:slack('node',v),'gts':lambda v:slack('gateway',v)}
state=collections.Counter()
def counters():
    busy=steal=0
    for l in open('/proc/stat'):
        w=l.split()
        if w[0][:3]=='cpu' and w[0][3:] and int(w[0][3:]) in cpus: busy+=sum(int(w[i]) for i in(1,2,3,6,7)); steal+=int(w[8])
        if w[0]=='ctxt': cs=int(w[1])
    cpu={k:sum(int(open(f'/proc/{p}/task/{t}/schedstat').read().split()[0]) for p in kinds[k] for t in tids(p)) for k in ('node','gateway')}
    return [time.time(),busy,steal,cs,cpu['node'],cpu['gateway']]
def hist(raw,name):
    h=H.index(name); r=[0]*256
    for s in range(32):
        o=(s*32+h)*256; r=list(map(sum,zip(r,raw[o:o+256])))
    return r
def pct(raw,name,qs):
    r=hist(raw,name); n=sum(r); out=[]; step={'read':.5,'floor':.5,'op':.5,'write':2}.get(name)
    for q in qs:
        c=0
        for i,x in enumerate(r):
            if x and c+x>=q*n: i+=(q*n-c)/x; out.append(i*step if step else .01*1.045**i); break
            c+=x
    return n,'/'.join('%.3g'%v if v>=10 else '%.1f'%v if v>=1 else '%.2f'%v for v in out)
try:
  time.sleep(float(os.environ.get('WARM',3)))
  for v in variants:
    o={x.partition('=')[0]:int(x.partition('=')[2] or 1) for x in v.replace('P','slack,async').split(',')}
    for i,k in enumerate(KN): struct.pack_into('q',m,i*8,o.get(k,0))
    for k in ACT:
        if o.get(k,0)!=state[k]: state[k]=o.get(k,0); ACT[k](state[k])
    time.sleep(.4); c0=counters(); m[4096:]=bytes(SIZE-4096); t0=time.time()
    if 'perf' in o: sp.run(f'perf record -C {",".join(map(str,cpus))} -g -F {o["perf"]} -e cpu-clock -o /tmp/speed-perf.data -- sleep {secs}',shell=True,stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    else: time.sleep(secs)
    raw=array.array('I',m[4096:]); t=time.time()-t0; c=[y-x for x,y in zip(c0,counters())]
    (nr,r),(nw,w)=pct(raw,'read',(.5,.99)),pct(raw,'write',(.5,.99)); ops=max((nr+nw)/t,1); n=ops*c[0]
    print(v,'r',r,'x',pct(raw,'rexcess',(.99,))[1],'w',w,'cpu %d n%d g%d cs%d sy%.1f st%.1f'%(c[1]*1e4/n,c[4]/1e3/n,c[5]/1e3/n,c[3]/n,sum(hist(raw,'sync'))/t/ops,c[2]/100/c[0]),'ops %d'%ops if rate=='0' else '',flush=True)
    if 'perf' in o: open('/tmp/speed-ops','w').write(str(ops*secs))
    if 'trace' in o: print(' '.join('%s %s(%.2g)'%(k,x,n/t/ops) for k in H[3:] for n,x in [pct(raw,k,(.5,.9,.99))] if n))
finally:
  b.kill(); b.wait(); m[:4096]=bytes(4096)
  for k in ACT:
      if state[k] and k[0]!='b': ACT[k](0)
