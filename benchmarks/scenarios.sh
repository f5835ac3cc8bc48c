#!/usr/bin/env bash
# Runs the five time-to-decision scenarios side by side, 20 s apart so that no two storms coincide.
# It needs about 32 cores. Run it from any checkout that has been installed into .venv:
#     bash benchmarks/scenarios.sh SEED
set -u
seed=$1 folder=$(mktemp -d)
scenarios=(leader-killed storm leader-frozen ordinary two-down)
for scenario in "${scenarios[@]}"; do
  .venv/bin/galewatch bench "$scenario" --seed "$seed" --keep "$folder/$scenario" \
    --json "$folder/$scenario.json" >"$folder/$scenario.out" 2>&1 &
  sleep 20
done
wait
for scenario in "${scenarios[@]}"; do
  echo "$(tail -n 1 "$folder/$scenario.out") $(grep -o 'Age of prefix.*p99 [0-9.]*' "$folder/$scenario.out" | sed 's/.*p99 /age_p99_ms=/')"
done
rm -r "$folder"
