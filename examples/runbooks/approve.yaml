# Reboot a host that is thrashing, once a person has agreed. approve.sh sends the question to Slack.
# Source: StackStorm's inquiries (StackStorm/st2docs), on the alert HostMemoryUnderMemoryPressure
# (samber/awesome-prometheus-alerts).
# Only in part: the message links to the console, and has no button. Answering inside Slack takes a bot of your own.
# Needs: node_exporter, by remote write, and the runner.
format: 1
signals:
  major_faults: {of: host, metric: node_vmstat_pgmajfault, rate_s: 60}
conditions:
  thrashing: {signal: major_faults, fires: {above: 1000}, clears: {below: 100}, for_s: 120}
actions:
  reboot_thrashing: {target: host, when: [{condition: thrashing, is: firing}], actuator: scripts, settles_s: 900}
