# Throttle a namespace that has used half as much CPU again as it requests for five minutes, except in a launch.
# Source: Galewatch's default policy, with the ratio worked out by a query.
# Needs: the kubelet's and kube-state-metrics' metrics, by query, and the Kubernetes actuator. To announce a launch:
#   echo '{"ts": '$(date +%s)', "tenant": "shop", "signal": "launch", "value": 1}' | galewatch send -
format: 1
signals:
  launch: {of: tenant, role: fact}
  cpu_of_requested:
    of: tenant
    # Without `honor_labels`, `namespace` may be the exporter's own, and `exported_namespace` the tenant's.
    query: >-
      sum by (namespace) (label_replace(rate(container_cpu_usage_seconds_total{container!=""}[2m]),
      "namespace", "$1", "exported_namespace", "(.+)"))
      / (sum by (namespace) (label_replace(kube_pod_container_resource_requests{resource="cpu"},
      "namespace", "$1", "exported_namespace", "(.+)")) > 0)
conditions:
  greedy: {signal: cpu_of_requested, fires: {above: 1.5}, clears: {below: 1}, for_s: 300}
actions:
  throttle:
    target: tenant
    verb: throttle_tenant
    when: [{condition: greedy, is: firing}]
    unless: [{fact: launch, equals: 1, because: the surge is planned}]
  unthrottle: {target: tenant, verb: unthrottle_tenant, undoes: throttle, when: [{condition: greedy, is: clear}]}
rules:
  few_throttles: {type: budget, action: throttle, per: site, share: 0.25, at_least: 2, page: true}
