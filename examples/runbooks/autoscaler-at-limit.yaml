# Raise the limit of an autoscaler that has been at it for 15 minutes, by 2 and up to 20.
# Source: KubeHpaMaxedOut (kubernetes-monitoring/kubernetes-mixin), and Robusta's autoscaler playbook
# (robusta-dev/robusta), which asks first. For that, run `galewatch mode raise_limit approve`.
# Needs: kube-state-metrics, by query, and Kubernetes as the inventory's source and as the actuator.
format: 1
signals:
  spare_replicas:
    of: service
    # The labels `namespace` and `service` must name the autoscaler's workload.
    # Without `honor_labels`, `namespace` may be the exporter's own, and `exported_namespace` the workload's.
    # An autoscaler whose bounds are equal is pinned on purpose, so it reads as having one to spare.
    query: >-
      min by (namespace, service) (label_replace(label_replace(
      ((kube_horizontalpodautoscaler_spec_max_replicas == bool kube_horizontalpodautoscaler_spec_min_replicas) > 0
      or kube_horizontalpodautoscaler_spec_max_replicas - kube_horizontalpodautoscaler_status_current_replicas)
      * on (namespace, exported_namespace, horizontalpodautoscaler, instance)
      group_left (scaletargetref_name) kube_horizontalpodautoscaler_info,
      "service", "$1", "scaletargetref_name", "(.+)"),
      "namespace", "$1", "exported_namespace", "(.+)"))
conditions:
  maxed_out: {signal: spare_replicas, fires: {below: 0.5}, for_s: 900, clears: {above: 0.5, for_s: 60}}
actions:
  raise_limit:
    target: service
    when: [{condition: maxed_out, is: firing}]
    verb: scale
    params: {by: {value: 2}, max: {value: 20}}
    settles_s: 900
rules:
  few_raises: {type: rate, actions: [raise_limit], times: 3, per_s: 86400}
