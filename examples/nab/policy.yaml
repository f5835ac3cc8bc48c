# A policy for the CloudWatch series of the Numenta Anomaly Benchmark. It shares no signal, condition or action
# with the default. The thresholds were read off the series' percentiles, without the anomaly labels.
format: 1

signals:
  cpu_percent: {of: host}
  db_cpu_percent: {of: host}
  disk_write_bytes: {of: host}
  network_in_bytes: {of: host}
  requests: {of: host}
  request_latency: {of: host}

# A sample comes every five minutes.
unknown_after_s: 1000

conditions:
  cpu_saturated: {signal: cpu_percent, fires: {above: 97}, clears: {below: 70}, samples: 3}
  db_busy: {signal: db_cpu_percent, fires: {above: 20}, clears: {below: 18}, samples: 1}
  disk_flooded: {signal: disk_write_bytes, fires: {above: 5.0e+8}, clears: {below: 1.0e+8}, samples: 1}
  network_flooded: {signal: network_in_bytes, fires: {above: 2.0e+7}, clears: {below: 8.0e+6}, samples: 1}
  crowded: {signal: requests, fires: {above: 350}, clears: {below: 150}, samples: 1}
  slow: {signal: request_latency, fires: {above: 55}, clears: {below: 50}, samples: 1}

actions:
  add_capacity: {target: host, when: [{condition: cpu_saturated, is: firing}], params: {instances: {value: 2}}}
  remove_capacity: {target: host, undoes: add_capacity, when: [{condition: cpu_saturated, is: clear}]}
  add_read_replica: {target: host, when: [{condition: db_busy, is: firing}]}
  remove_read_replica: {target: host, undoes: add_read_replica, when: [{condition: db_busy, is: clear}]}
  cap_writes: {target: host, when: [{condition: disk_flooded, is: firing}]}
  uncap_writes: {target: host, undoes: cap_writes, when: [{condition: disk_flooded, is: clear}]}
  scrub_traffic: {target: host, when: [{condition: network_flooded, is: firing}]}
  stop_scrubbing: {target: host, undoes: scrub_traffic, when: [{condition: network_flooded, is: clear}]}
  shed_load: {target: host, when: [{condition: crowded, is: firing}]}
  stop_shedding: {target: host, undoes: shed_load, when: [{condition: crowded, is: clear}]}
  fail_over: {target: host, when: [{condition: slow, is: firing}]}
  fail_back: {target: host, undoes: fail_over, when: [{condition: slow, is: clear}]}

rules:
  hold_down: {type: hold_down, seconds: 1800}
  attempts: {type: rate, times: 3, per_s: 86400}
