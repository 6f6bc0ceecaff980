"""An experiment: runs a load while switches flip at random, and prints each one's effect."""
import sys,os,json,time,subprocess as sp,glob,re,collections as C,statistics as S,urllib.request as U
import ctypes,struct; libc=ctypes.CDLL(None); extra=[]
G,D,W,warm,rates,secs=sys.argv[1:7]; layout=sys.argv[7:]; secs=int(secs); B=os.environ.get('B','').split()
fresh=not os.path.exists(D); os.makedirs(D,exist_ok=True); os.environ['GRIDLOG_CONFIG']=D+'/c/cluster.toml'
up=sp.Popen([G,'up','--dir',D+'/c']+layout,stdout=open(D+'/up','w'),stderr=sp.STDOUT)
def knob(ms,i):
    x=ms//500*16+i
    for _ in range(3): x=x*0x9e3779b97f4a7c15%2**64; x^=x>>32
    return x&1
def bench(r,s,*a): return sp.Popen([G,'bench','--workload',f'workloads/{W}.toml','--rate',str(r),'--seconds',str(s),'--report',D+'/r',*B,*a],stdout=open(D+'/b','w'),stderr=sp.STDOUT)
def status(): return json.loads(sp.run([G,'status','--json'],capture_output=True).stdout)
def metrics(st):
    m=C.Counter()
    for n in st['nodes']:
        for k,v in re.findall(r'^gridlog_(\w+_seconds_(?:sum|count)|slots_chosen_total|requests_held_total|rounds_over_budget_total)\{.*\} (\S+)',U.urlopen(f"http://{n['http']}/metrics").read().decode(),re.M): m[k]+=float(v)
    return m
def trial(rate):
    st=status(); t0=int(time.time())+3; b=bench(rate,secs,'--start-at',str(t0),'--warmup','1')
    time.sleep(t0+.7-time.time()); m0=metrics(st)
    pids={n['pid']:n['name'] for n in st['nodes']}; pids[b.pid]='gen'; th={}
    for p,n in pids.items():
        for t in glob.glob(f'/proc/{p}/task/*'):
            try: c=open(t+'/comm').read()[:3]
            except OSError: continue
            if c in('gri','lan','com','jou','vot','gen'): th[t]=n[:3] if c=='gri' else c
    snaps=[]
    for i in range(2*secs):
        time.sleep(max(0,t0+1+i/2-time.time())); s={}
        if 'KNOBS' in os.environ:
            K=[knob((t0+1)*1000+500*i,j) for j in range(7)]; cpus=sorted(os.sched_getaffinity(0)); j=0; n=len(cpus)
            reps=sorted({t.split('/')[2] for t in th if th[t]=='lan'})
            for t,c in th.items():
                tid=int(t.split('/')[-1]); on=cpus; sl=ni=0
                if c in('lan','rep') and K[4]: h=reps.index(t.split('/')[2])%2; on=cpus[h*n//2:(h+1)*n//2]
                if c=='lan':
                    if K[2]: on=[cpus[j%n]]
                    j+=1; sl=10000*K[3]; ni=4*K[6]
                elif c in('com','jou'): ni=10*K[5]; sl=10000*K[5]
                elif c=='gen': sl=500*K[1]
                else: sl=300*K[0]
                try: os.sched_setaffinity(tid,on); libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,0,0,ni,0,sl*1000,0,0),0)
                except OSError: pass
        for t in th:
            try: s[t]=[int(x) for x in open(t+'/schedstat').read().split()]
            except OSError: s[t]=[0,0,0]
        snaps.append((s,int(open('/proc/stat').readline().split()[8]),int(re.search(r'thp_fault_alloc (\d+)',open('/proc/vmstat').read())[1])))
    m=metrics(st); m.subtract(m0); b.wait(); r=json.load(open(D+'/r/report.json')); tl=r['raw']['timeline']; st2=status()
    off=round(((t0+1)*1000-r['start_unix_ms'])/100); rows=[]
    for i in range(2*secs-1):
        k=tl[off+5*i+1:off+5*i+5]; (a,s0,h0),(z,s1,h1)=snaps[i:i+2]
        if len(k)<4: continue
        use={t:(z[t][0]-a[t][0])/5e8 for t in th}
        rows.append(dict(k=[knob((t0+1)*1000+500*i,j) for j in range(10)],mean=sum(x['total_latency_us'] for x in k)/max(1,sum(x['writes']+x['reads'] for x in k))/1e3,max=S.mean(x['max_latency_us'] for x in k)/1e3,cpu=sum(use.values()),lane=max(v for t,v in use.items() if th[t]=='lan'),steal=s1-s0,thp=h1-h0))
    f=lambda x:'%.1f'%(x or 0); w,q=r['writes'],r['reads']; mv=lambda s:(s.get('planner') or {'counts':{'moved_bytes':0}})['counts']['moved_bytes']>>20
    print(f"{rate//1000}k p50 {f(w['p50_ms'])}/{f(q['p50_ms'])} p99 {f(w['p99_ms'])}/{f(q['p99_ms'])} ref {r['refused']} wr {r['wrong']} mv {mv(st2)-mv(st)} steal {sum(x['steal'] for x in rows)/secs/100:.1f} off {off}")
    a,z=snaps[0][0],snaps[-1][0]; T=secs-.5; o=[]
    for c in sorted(set(th.values())):
        d=[[z[t][j]-a[t][j] for j in range(3)] for t in th if th[t]==c]
        o.append(f"{c} {sum(x[0] for x in d)/1e9/T:.1f}@{max(x[0] for x in d)/1e7/T:.0f}w{sum(x[1] for x in d)/1e9/T:.1f}s{sum(x[2] for x in d)/1e3/T:.0f}")
    print(' '.join(o)); print('lanes',*[f"{(z[t][0]-a[t][0])/1e7/T:.0f}" for t in th if th[t]=='lan'])
    print('nodes',*[f"{n[0]}{n[-1]}:{sum(z[t][0]-a[t][0] for t in th if t.split('/')[2]==str(p) and th[t] not in('com','jou'))/1e7/T:.0f}" for p,n in pids.items() if n[0] in 'rbu'])
    print(*[f"{k[:6]} {m[k]/max(1,m[k[:-3]+'count'])*1e3:.2f}x{m[k[:-3]+'count']/T:.0f}" for k in m if k.endswith('_sum')],*[f"{k[:6]} {m[k]/T:.0f}" for k in m if k.endswith('total')])
    print('worst',*[f"{x['max']:.0f}s{x['steal']}h{x['thp']}l{x['lane']*100:.0f}c{1-x['k'][5]}" for x in sorted(rows,key=lambda x:-x['max'])[:5]],'thp',S.median(x['thp'] for x in rows))
    p=f'{D}/../rows-{W}-{rate}-{os.environ.get("KNOBS")}'; rows+=json.load(open(p)) if os.path.exists(p) else []; json.dump(rows,open(p,'w'))
    if 'KNOBS' not in os.environ: return
    for y in('mean','max','cpu','lane'):
        v=sorted(x[y] for x in rows); med=S.median(v); res=[min(x[y],v[len(v)*9//10]) for x in rows]; e=[0]*10
        for _ in range(8):
            for j in range(10):
                g=[[u for u,x in zip(res,rows) if x['k'][j]==s] for s in(0,1)]
                if all(g): d=S.mean(g[1])-S.mean(g[0]); e[j]+=d; res=[u-d*x['k'][j] for u,x in zip(res,rows)]
        print(y,f'{med:.2f}~{200*S.pstdev(res)/len(res)**.5/med:.1f}%',*[f'{100*d/med:+.1f}' for d in e])
try:
    while 'ready' not in open(D+'/up').read():
        time.sleep(.1); assert up.poll() is None,open(D+'/up').read()
    if not fresh and 'OTHER' in os.environ:
        end,other=os.environ['OTHER'].split(':')
        for n in status()['nodes']:
            if n['name'][0] in 'rbu' and n['name'].endswith(end) and os.path.exists(other):
                os.kill(n['pid'],9); time.sleep(.5); extra.append(sp.Popen([other,'node','--name',n['name'],'--data',D+'/c/'+n['name']],stderr=sp.DEVNULL,stdout=sp.DEVNULL))
        for _ in range(100):
            if sp.run([G,'health'],capture_output=True).returncode==0: break
            time.sleep(.1)
    rates=[int(x)*1000 for x in rates.split(',')]
    bench(min(rates[0],1000000),warm if fresh else 3,'--warmup','0').wait()
    sp.run([G,'split','--pause'],capture_output=True)
    for r in rates: trial(r)
finally:
    for p in [up]+extra: p.terminate()
    for p in [up]+extra: p.wait()
