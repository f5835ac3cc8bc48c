# Reboot the nodes that ask for it, one at a time, and only on weekend nights.
# Source: kured's schedule and lock (kubereboot/kured).
# Needs: the runner, and node_reboot_required by query. Have node_exporter's textfile collector give that as 1
# while /var/run/reboot-required exists, and otherwise as 0.
format: 1
signals:
  reboot_required: {of: host, query: node_reboot_required}
conditions:
  wants_reboot: {signal: reboot_required, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  # One command drains, reboots and reopens. As a ladder, the reboot would follow a drain that failed too.
  reboot:
    target: host
    select: [galewatch.io/taken-out=]  # Not a Kubernetes node that someone else has cordoned or is removing.
    when: [{condition: wants_reboot, is: firing}]
    actuator: scripts
    timeout_s: 3600
    settles_s: 900
rules:
  weekend_nights: {type: window, actions: [reboot], days: [sat, sun], from: "02:00", to: "05:00", zone: Europe/Oslo}
  # A node that has waited a minute for its turn pages. Give your receivers `page!=one_at_a_time`.
  one_at_a_time: {type: budget, action: reboot, per: fleet, share: 0, at_least: 1}
  reboot_once: {type: rate, actions: [reboot], times: 1, per_s: 43200}
