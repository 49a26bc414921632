#!/bin/bash
# m.sh RATE [SECONDS] [bench args]: CPU of A and B
cd /tmp/scratch/wire; r=$1; d=${2:-8}; shift; shift
snap() { ps -eo pid,args | grep -E '[s]cratch/wire/curb? (node|gateway)' | while read p e k _ f; do n=${f%.toml}; echo "$k $(( ${n: -1} % 2 )) $(cat /proc/$p/task/*/schedstat | awk '{s+=$1;c+=$3} END{printf "%.0f %d", s, c}')"; done; }
if [ $r = idle ]; then sleep $((d+3)) & else taskset -c 14-18 $PWD/cur bench --dir $PWD/c --http --concurrency 400 --zipf 0 --rate $r --warmup 2s --duration $((d+2))s "$@" > b.txt & fi
sleep 3; snap > s0; sleep $d; snap > s1; wait
paste s0 s1 | awk -v d=$d '{t[$1,$2]+=$7-$3; c[$1,$2]+=$8-$4} END{for(i=0;i<2;i++){k=i?"gateway":"node"; printf "%s A %.0f B %.0f ms/s ratio %.3f (switches %d %d); ", k, t[k,0]/d/1e6, t[k,1]/d/1e6, t[k,1]/t[k,0], c[k,0]/d, c[k,1]/d}}'
[ $r = idle ] || awk '/^ *(read|write) +[0-9]/{printf "%s %s/s p50 %s p99 %s ", $1,$3,$6,$8} /wrong/{printf "%s", $0}' b.txt; echo
