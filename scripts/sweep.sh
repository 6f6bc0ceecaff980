source scripts/cluster.sh
export KNOBS=$scratch/knobs
sched() { python3 - $1 $P <<'E'
import sys,os,ctypes,struct
m=sys.argv[1]
for p in sys.argv[2:]:
  for t in os.listdir(f'/proc/{p}/task'):
    try: c=open(f'/proc/{p}/task/{t}/comm').read()
    except OSError: continue
    pol,nice,sl=0,0,0
    if 's' in m: sl=0 if c[:4] in('comp','jour') else 1000000 if c[:4]=='lane' else 300000
    if 'i' in m and c[:4]=='comp': pol=5
    if 'n' in m and c[:4] not in('comp','jour'): nice=-10
    if ctypes.CDLL(None).syscall(314,int(t),struct.pack('IIQiIQQQ',48,pol,0,nice,0,sl,0,0),0): print('E',end='')
E
}
t() { echo ${3#*:} >$KNOBS; sched x${3%:*}
$gridlog bench --workload workloads/$W.toml --files 4000000 --rate ${1}000 --seconds $2 --warmup 1 --report $scratch/l &>$scratch/log
jq -L scripts -r --arg k "$1 $3" 'include "report"; "\($k) | \(.writes.p50_ms|places(1))/\(.reads.p50_ms|places(1)) \(p99s) \([.cpu[].us_per_op]|add|places(1))us \([.cpu[].cores|places(1)]|join(" ")) @\(.cpu.replica.busy*100|round)"' $scratch/l/report.json; }
up() { W=$1; $gridlog bench volumes workloads/$W.toml >$scratch/v; start_cluster ${@:2} --volumes $scratch/v; P=$(ask '.nodes[].pid'); }
