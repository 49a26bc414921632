#!/usr/bin/env python3
# an.py perfdata kindsfile ops [kind] : CPU us/op by process kind and cause
import sys,subprocess,collections,re
data,kf,ops=sys.argv[1],sys.argv[2],float(sys.argv[3]); only=sys.argv[4:] 
kinds={}
for l in open(kf):
    f=l.split()
    if len(f)>2: kinds[f[0]]=f[3] if f[2]=='dev' else f[2]
out=subprocess.run(['perf','script','-i',data,'-F','comm,pid,period,ip,sym'],capture_output=True,text=True,errors='replace').stdout
root=collections.defaultdict(collections.Counter); tot=collections.Counter(); by=collections.defaultdict(collections.Counter); inc=collections.defaultdict(collections.Counter); leaf=collections.defaultdict(collections.Counter)
for b in out.split('\n\n'):
    ls=b.strip('\n').split('\n')
    m=re.match(r'\s*(.*?)\s+(\d+)\s+(\d+)\s*$',ls[0])
    if not m: continue
    comm,pid,w=m[1],m[2],int(m[3])/1000/ops
    k=kinds.get(pid) or ('idle' if pid=='0' else 'kworker' if comm.startswith(('kworker','jbd','ksoft')) else 'other')
    st=[]
    for l in ls[1:]:
        p=l.split(None,1)
        if len(p)==2: st.append((p[0].startswith('ffff'),p[1].replace('github.com/wayward-custody/sharevault/internal/','').replace('github.com/wayward-custody/sharevault/','')))
    ks=[s for a,s in st if a]; us=[s for a,s in st if not a]
    if ks:
        sc=[s for s in ks if re.match('__x64_sys_|__do_sys_|__se_sys_|ksys_',s)]
        c='K:'+('irq' if any(s.startswith(('asm_sysvec','asm_common_int')) for s in ks) else sc[-1].split('sys_')[1] if sc else 'fault' if any('page_fault' in s for s in ks) else 'other')
        if 'runtime.sysmon' in us: c='sysmon'
    else:
        c='runtime'
        for s in us:
            if re.search(r'gcBgMark|gcAssist|bgsweep|bgscav',s): c='gc';break
            if s.startswith('runtime.mallocgc'): c='malloc';break
            if s.startswith('runtime.sysmon'): c='sysmon';break
            if s in('runtime.schedule','runtime.mcall','runtime.findRunnable'): c='sched';break
            if s.startswith(('runtime.newstack','runtime.morestack')): c='stack';break
            if s.startswith('crypto/tls'): c='tls';break
            if s.startswith('net/http'): c='http';break
            m=re.match(r'(?:core|network|storage|server|cluster|redundancy|security|testbed|base)/(\w+)|(gateway|client|audit)',s)
            if m: c=''+(m[1] or m[2]);break
    r=[x for x in us[::-1] if not re.search(r'goexit|WaitGroup|StartTask|gowrap|mstart|runLoops|StartPeriodic|errgroup|-fm$',x)]
    root[k][r[0].split('/')[-1] if r else 'kernel']+=w
    tot[k]+=w; by[k][c]+=w
    for s in set(s for a,s in st): inc[k][s]+=w
    if st: leaf[k][st[0][1]]+=w
print('total %.0f us/op'%sum(v for k,v in tot.items() if k not in('idle','other')))
for k,v in tot.most_common():
    print('%s %.0f:'%(k,v),' '.join('%s %.0f'%(c,x) for c,x in by[k].most_common(30) if x>=max(v/60,sum(tot.values())/400)))
for k in ('node','gateway'): print(k,'roots:',' '.join('%s %.0f'%(re.sub(r'[()*]','',c)[-28:],x) for c,x in root[k].most_common(24) if x>tot[k]/250))
for k in only:
    print('==',k,'inclusive'); print('\n'.join('%6.0f %s'%(x,s[-90:]) for s,x in inc[k].most_common(170)))
    print('==',k,'leaf'); print('; '.join('%.0f %s'%(x,s[-50:]) for s,x in leaf[k].most_common(50)))
