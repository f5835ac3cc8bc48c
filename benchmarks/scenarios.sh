#!/usr/bin/env bash
# Runs scenarios side by side, each on a cluster of its own, and prints a row of figures for each.
#     bash benchmarks/scenarios.sh SEED SCENARIO[,OPTION...] ...
# They start together, so that they meet the same neighbours, but no two storms coincide. Four need about 32 cores.
# OPTIONS is passed to each `galewatch bench`. To time an older release under the same load, add
# `--program ITS_GALEWATCH --hosts-only` there.
set -u
here=$(dirname "$0")
seed=$1 folder=$(mktemp -d -p .) bin=$here/../.venv/bin runs=() storms=0
shift
for run; do
  delay=0 path=$folder/${run//[=.]/_}
  case $run in storm* | leader-*) delay=$((12 * storms++)) ;; esac
  (
    sleep $delay
    "$bin/galewatch" bench ${run//,/ } --seed "$seed" ${OPTIONS:---duration 60} \
      --keep "$path" --json "$path.json" >"$path.out" 2>&1 && rm -r "$path"
  ) &
  runs+=("$path")
done
wait
"$bin/python" "$here/tabulate.py" "${runs[@]/%/.json}"
echo "Full reports, and the record of any run that failed, are in $folder."
