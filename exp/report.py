import json,os
j=json.load(open('/dev/shm/r.json')); tl=j['timeline']; t0=os.path.getmtime('/dev/shm/r.json')-0.5-len(tl)
for l in sorted(open('/dev/shm/r.win')):
    v,*a=l.split(); a=list(map(float,a)); dt=a[3]-a[0]
    s=[x for i,x in enumerate(tl) if t0+i>=a[0]-.4 and t0+i+1<=a[3]+.2]
    if not s: continue
    ops=max(1,sum(x['reads']['succeeded']+x['writes']['succeeded'] for x in s)/len(s))
    m=lambda k,p: round(sum(x[k]['latency_ms'][p] for x in s)/len(s))
    print(v,f"{ops:.0f}/s {(a[4]-a[1])/dt/100:.1f}c sy{(a[5]-a[2])/dt/ops:.2f} r{m('reads','p50')}/{m('reads','p99')} w{m('writes','p50')}/{m('writes','p99')}")
print('wrong',j['wrong_answers'])
