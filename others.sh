# One round of the comparison with other systems. The checkout that has first/ runs one half, and the release's the other.
ulimit -n $(ulimit -Hn); T=$(mktemp -d); F=scripts/figures.sh; G=${GRIDLOG:-target/release/gridlog}; P=${PEERS:-../candidate/peers}
st() { awk '/^cpu /{for(i=2;i<10;i++)t+=$i; print t,$9}' /proc/stat; }
r() { n=$1; shift; a=$(st); s=$SECONDS; timeout "$@" >$T/o 2>$T/e; c=$?
  sed -E 's/(us\/op):[^;]*/\1/; s/(system|version|tuned|workload|conns|server_cores|client_cores)=[^ ]* //g; s/[a-z0-9_]+=//g; s/ records a second; all.*and//; s/ ms//g; s/ max .*//; s/nowledged|lowed//' $T/o | tr -s ' ' | cut -c1-200 | tr '\n' '|'
  [ $c = 0 ] || tail -c 120 $T/e
  echo $a $(st) | awk -v p="#$n rc$c $((SECONDS-s))s" '{printf "%s steal %.1f%%\n",p,100*($4-$2)/($3-$1+1)}'; }
stream() { $G up --machine stream --dir $T/c >$T/up 2>&1 & U=$!
  for i in $(seq 200); do grep -q '^ready' $T/up && break; sleep 0.1; done
  r stream 35 bash -ec "for R in $*; do $G stream bench --config $T/c/cluster.toml --writers 16 --rate \$R --seconds 2; done"; kill $U; wait $U; rm -rf $T/c; }
trap 'rm -rf $T' EXIT
[ -z "$TRY" ] || return
if [ -d first ]; then
  r etcd 55 env RUNS='mixed:256 mixed:384 mixed:512 mixed:768 mixed:1536' $P/run.sh etcd 2
  r zk 70 env RUNS='mixed:1536 mixed:1536 mixed:1536 mixed:1536 mixed:1024 mixed:768 mixed:512 mixed:384 mixed:256' $P/run.sh zookeeper 2
  (cd first; cp ../scripts/* scripts; r first 75 env BENCH='--threads 11' LAYOUT='--shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3' $F number larchmont 1700000)
  r old 75 $F number larchmont 2400000
else
  r new 75 $F number larchmont 2400000
  r kv 45 env TRIAL=3 $F number kv 5000000
  R='500000 1000000 1500000 2000000 3000000'
  stream $R
  for S in 0 1; do r aeron$S 32 env SPIN=$S RATES="1000000 $R" $P/aeron/run.sh 2; done
  r hdfs 55 env FILES=30000 DEPTHS='256 256 384 512' $P/hdfs/run.sh 2
  r nnt 65 env FILES=50000 IN_PROCESS=1 DEPTHS=64 $P/hdfs/run.sh
fi
