source scripts/cluster.sh
export KNOBS=$scratch/knobs
sched() { python3 - $1 $P <<'E'
import sys,os,ctypes,struct
m=sys.argv[1]
r=0
for p in sys.argv[2:]:
  cpus=range(32)
  if 'p' in m:
    cpus=range(16,24)
    if 'replica-' in open(f'/proc/{p}/cmdline').read(): cpus=range(r,r+4); r+=4
  for t in os.listdir(f'/proc/{p}/task'):
    try: c=open(f'/proc/{p}/task/{t}/comm').read()
    except OSError: continue
    os.sched_setaffinity(int(t),[cpus[int(c[5])]] if 'q' in m and c[:4]=='lane' else cpus)
    pol,nice,sl=0,0,0
    if 's' in m: sl=0 if c[:4] in('comp','jour') else 1000000 if c[:4]=='lane' else 300000
    if 'i' in m and c[:4]=='comp': pol=5
    if 'n' in m and c[:4] not in('comp','jour'): nice=-10
    if ctypes.CDLL(None).syscall(314,int(t),struct.pack('IIQiIQQQ',48,pol,0,nice,0,sl,0,0),0): print('E',end='')
E
}
t() { echo ${3#*:} >$KNOBS; sched x${3%:*}
c=0-31 Z=; [[ $3 != *p* ]] || c=24-31
[[ $3 != *z* ]] || for i in {0..31}; do taskset -c $i chrt -i 0 $scratch/spin & Z+=" $!"; done
(sleep 2.2; m -1; sleep 1; m 1) 2>/dev/null | awk '{a[$1]+=$2;b[$1]+=$3;c[$1]+=$4}END{split("grid lane comp jour vote idle",K);for(i=1;i<7;i++)printf " %.1f/%.1f/%d",a[K[i]],b[K[i]],c[K[i]]}' >$scratch/m &
taskset -c $c $gridlog bench --workload workloads/$W.toml --files 4000000 --rate ${1}000 --seconds $2 --warmup 1 --report $scratch/l &>$scratch/log
[[ -z $Z ]] || kill $Z; jq -L scripts -j --arg k "$1 $3" 'include "report"; "\($k) | \(.writes.p50_ms|places(1))/\(.reads.p50_ms|places(1)) \(p99s) \([.cpu[].us_per_op]|add|places(1))us \([.cpu[].cores|places(1)]|join(" ")) @\(.cpu.replica.busy*100|round)"' $scratch/l/report.json; cat $scratch/m; echo; }
up() { W=$1; $gridlog bench volumes workloads/$W.toml >$scratch/v; start_cluster ${@:2} --volumes $scratch/v; P=$(ask '.nodes[].pid'); }
echo 'int main(){for(;;)__builtin_ia32_pause();}' | cc -xc - -o $scratch/spin
m() { awk -v s=$1 -v OFMT=%.3f 'FILENAME~/comm$/{c=substr($1,1,4);f=FILENAME;sub(/comm$/,"schedstat",f);if((getline <f)>0)print c,s*$1/1e9,s*$2/1e9,s*$3/1e3;close(f);next} $1=="cpu"{print "idle",s*($5+$6)/100,s*$9/100,s*($7+$8)}' /proc/stat $(for p in $P; do echo /proc/$p/task/*/comm; done); }
