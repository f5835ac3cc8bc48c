# Restart the batch workers of a host that is short of memory: under 10% free, or 20% on a database host.
# Source: HostOutOfMemory (samber/awesome-prometheus-alerts). The stricter limit is this example's own.
# Needs: node_exporter, by query, a `role` label on hosts or their targets, and the runner.
format: 1
signals:
  memory_free: {of: host, query: node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes}
conditions:
  memory_low:
    signal: memory_free
    fires: {below: 0.1}
    clears: {above: 0.15}
    for_s: 120
    overrides: [{select: [role=db], fires: {below: 0.2}, clears: {above: 0.25}}]
actions:
  free_memory:
    {target: host, when: [{condition: memory_low, is: firing}], actuator: scripts, stays_in_service: true, settles_s: 300}
rules:
  free_once: {type: rate, actions: [free_memory], times: 1, per_s: 3600}
