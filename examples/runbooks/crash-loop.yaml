# Delete a pod that has been crash-looping for 15 minutes.
# Source: KubePodCrashLooping (kubernetes-monitoring/kubernetes-mixin), and Robusta's delete_pod (robusta-dev/robusta).
# Needs: kube-state-metrics, by query, and Kubernetes as the inventory's source and as the actuator.
format: 1
signals:
  backing_off:
    of: instance
    # A healthy pod has no reason to wait, so `or` gives it a 0. The inventory has no DaemonSets, Jobs or ended pods.
    # Without `honor_labels`, `namespace` and `pod` may be the exporter's own, and the `exported_` ones the workload's.
    query: >-
      max by (namespace, pod) (label_replace(label_replace((
      max_over_time(kube_pod_container_status_waiting_reason{reason="CrashLoopBackOff"}[5m])
      or 0 * kube_pod_container_status_waiting)
      and on (namespace, pod, exported_namespace, exported_pod) kube_pod_owner{owner_kind=~"ReplicaSet|StatefulSet"}
      unless on (namespace, pod, exported_namespace, exported_pod)
      kube_pod_status_phase{phase=~"Failed|Succeeded"} == 1,
      "namespace", "$1", "exported_namespace", "(.+)"), "pod", "$1", "exported_pod", "(.+)"))
conditions:
  crash_looping: {signal: backing_off, fires: {above: 0.5}, for_s: 900, clears: {below: 0.5, for_s: 60}}
actions:
  delete_pod: {target: instance, when: [{condition: crash_looping, is: firing}], settles_s: 1200}
rules:
  few_pods: {type: rate, actions: [delete_pod], times: 2, per_s: 7200}
