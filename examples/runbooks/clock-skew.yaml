# Restart the time service of a host whose clock has been 50 ms off for ten minutes, and is not converging.
# Source: node-mixin's NodeClockSkewDetected (prometheus/node_exporter).
# Needs: node_exporter, by query, and the runner.
format: 1
signals:
  clock_skew:  # The offset's size, or 0 while it is shrinking.
    of: host
    query: abs(node_timex_offset_seconds) * (node_timex_offset_seconds * deriv(node_timex_offset_seconds[5m]) >= bool 0)
conditions:
  clock_skewed: {signal: clock_skew, fires: {above: 0.05}, for_s: 600, clears: {below: 0.05, for_s: 60}}
actions:
  restart_time_service:
    {target: host, when: [{condition: clock_skewed, is: firing}], actuator: scripts, stays_in_service: true, settles_s: 600}
rules:
  time_once: {type: rate, actions: [restart_time_service], times: 1, per_s: 3600}
