#!/bin/bash
# ab.sh A B : even members and gateways run A, odd ones B (ENVB is added to B's environment)
cd /tmp/scratch/wire
[ -e c ] && { ./cur dev down --dir c >/dev/null; rm -rf c; }
rm -f cur curb; cp $1 cur; cp $2 curb
taskset -c 14-18 $PWD/cur dev up --sites 4 $NETNS --dir $PWD/c >/dev/null
for pass in b a; do
 [ $pass = b ] && { exe="env $ENVB $PWD/curb"; ms="1 3 5 7 9"; gs="1 3"; } || { exe=$PWD/cur; ms="0 2 4 6 8"; gs="0 2"; }
 for s in 0 1 2 3; do for m in $ms; do echo rack:$s/$m; done; done > targets; for g in $gs; do echo gateway:$g; done >> targets
 for t in $(cat targets); do ./cur dev kill --dir c $t >/dev/null;  taskset -c 14-18 $exe dev restart --dir c $t > /dev/null; done
done
taskset -c 14-18 ./cur status --dir c --wait-healthy 1m | head -1 | cut -c1-20
taskset -c 14-18 ./cur bench --dir c --http --concurrency 100 --secrets 2000 --duration 0 | head -1
