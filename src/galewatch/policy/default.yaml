# Galewatch's default policy. docs/policy.md describes every field.
format: 1

signals:
  error_rate: {of: instance}
  latency_ms: {of: instance}
  hw_errors: {of: host}
  quota_used: {of: tenant}
  deploy: {of: service, role: deploy}
  burn_in: {of: host, role: fact}
  launch: {of: tenant, role: fact}

unknown_after_s: 120

conditions:
  service_errors: {signal: error_rate, fires: {above: 0.05}, clears: {below: 0.02}, reset_by_deploy: true}
  service_slow: {signal: latency_ms, fires: {above: 500}, clears: {below: 300}}
  host_faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  tenant_surge: {signal: quota_used, fires: {above: 1.5}, clears: {below: 1.0}}

actions:
  drain_host:
    target: host
    when: [{condition: host_faulty, is: firing}]
    unless: [{fact: burn_in, equals: 1, because: the host is under test}]
    second_group: true
  undrain_host:
    target: host
    undoes: drain_host
    second_group: true
    when: [{condition: host_faulty, is: clear}]
  rollback_deploy:
    target: service
    reverts_deploy_within_s: 900
    when: [{condition: service_errors, is: firing, on_more_than: 0.5}]
    unless: [{failing_before_deploy: service_errors, because: the old version is no better}]
    second_group: true
  throttle_tenant:
    target: tenant
    when: [{condition: tenant_surge, is: firing}]
    unless: [{fact: launch, equals: 1, because: the surge is planned}]
    second_group: true
  unthrottle_tenant:
    target: tenant
    undoes: throttle_tenant
    second_group: true
    when: [{condition: tenant_surge, is: clear}]

rules:
  hold_down: {type: hold_down, seconds: 30}
  rollback_or_drain: {type: exclusive, actions: [rollback_deploy, drain_host]}
  rack_budget: {type: budget, action: drain_host, per: rack, share: 0.2, at_least: 1}
  # Each site has these three to itself. A fleet with no named sites is one site.
  fleet_budget: {type: budget, action: drain_host, per: site, share: 0.15, page: true}
  rollback_budget: {type: budget, action: rollback_deploy, per: site, share: 0.1, at_least: 4, within_s: 900, page: true}
  throttle_budget: {type: budget, action: throttle_tenant, per: site, share: 0.25, at_least: 2, page: true}
  last_host: {type: keep, action: drain_host, hosts: 1}
  # There is no stricter rule for a version that comes back after its rollback. It may be a person's retry, and
  # holding back would leave it failing. This one ends a fight with another controller after three rounds.
  attempts: {type: rate, times: 3, per_s: 3600}
