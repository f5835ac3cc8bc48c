#!/usr/bin/env bash
# Runs scenarios side by side, each on a cluster of its own, and prints a row of figures for each.
#     bash benchmarks/scenarios.sh SEED SCENARIO:CHURN ...
# They start together, so that they meet the same neighbours, but no two storms coincide.
# Five need about 32 cores. It times the release that is installed in ./.venv, which may be an older one.
# OPTIONS is passed to `galewatch bench`.
set -u
seed=$1 folder=$(mktemp -d -p .) runs=() storms=0
shift
for run; do
  scenario=${run%:*} churn=${run#*:} delay=0 path=$folder/${#runs[@]}-$run
  case $scenario in storm | leader-*) delay=$((15 * storms++)) ;; esac
  ((churn)) && churning=--churn=$churn || churning=
  (
    sleep $delay
    .venv/bin/galewatch bench "$scenario" --seed "$seed" $churning ${OPTIONS:---duration 60} \
      --keep "$path" --json "$path.json" >"$path.out" 2>&1 && rm -r "$path"
  ) &
  runs+=("$path")
done
wait
.venv/bin/python "$(dirname "$0")/tabulate.py" "${runs[@]/%/.json}"
echo "Full reports, and the record of any run that failed, are in $folder."
