#!/usr/bin/env python3
# Closed-loop throughput of the default cluster under several batching policies: aligned,factor,allowance,limit,least.
import os,sys,subprocess as sp,json,tempfile
sv=os.path.abspath('sv'); d=tempfile.mkdtemp()+'/c'; S,C=os.getenv('S','0-15'),os.getenv('C','16-30'); os.environ['SV_KNOB']=d+'.knob'
def run(c,*a): return sp.run(['taskset','-c',c,sv,*a,'--dir',d],capture_output=True,text=True).stdout
lo,hi=map(int,S.split('-'))
def stat(): return [sum(x) for x in zip(*[[int(x) for x in l.split()[1:9]] for l in open('/proc/stat') if l.startswith('cpu')][1+lo:2+hi])]
run(S,'dev','up'); run(C,'bench','--http','--concurrency','512','--secrets',os.getenv('N','20000'),'--duration','0')
V=sys.argv[1:]; n=os.getpid()%len(V); out={v:'' for v in V}
for w,f in(('mix',[]),('read',['--writes','0']),('write',['--reads','0'])):
    run(C,'bench','--http','--concurrency','1024','--zipf','0','--warmup','0','--duration','2s',*f)
    for v in V[n:]+V[:n]:
        open(d+'.knob','w').write(v); a=stat()
        t=json.loads(run(C,'bench','--http','--concurrency','1024','--zipf','0','--warmup','1s','--duration','2s','--json',*f))['total']
        D=[y-x for x,y in zip(a,stat())]
        out[v]+=' %s %d p99 %d idle %d%% st %d;'%(w,t['reads']['succeeded_per_second']+t['writes']['succeeded_per_second'],t['writes' if w=='write' else 'reads']['latency_ms']['p99'],100*(D[3]+D[4])/sum(D),100*D[7]/sum(D))
for v in V: print(v,out[v])
run(S,'dev','down'); sp.run(['rm','-rf',d,d+'.knob',os.path.dirname(d)])
