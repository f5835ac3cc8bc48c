# Tell Slack of each action, and PagerDuty of each failure. notify.sh does that for any policy. This one saves
# the kernel's log after it has killed a process for memory.
# Source: the last steps of StackStorm's diskspace_remediation (StackStorm/st2_demos), on the alert
# HostOomKillDetected (samber/awesome-prometheus-alerts).
# Needs: node_exporter, by remote write, and the runner.
format: 1
signals:
  oom_kills: {of: host, metric: node_vmstat_oom_kill, rate_s: 60}
conditions:
  oom_killed: {signal: oom_kills, fires: {above: 0.001}, clears: {below: 0.001}, samples: 1}
actions:
  save_kernel_log:
    {target: host, when: [{condition: oom_killed, is: firing}], actuator: scripts, stays_in_service: true, settles_s: 300}
