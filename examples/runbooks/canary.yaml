# Roll back a canary whose pods fail 2% more of their requests than their service's median pod.
# Source: Argo Rollouts' canary analysis (argoproj/argo-rollouts).
# Only in part: Galewatch sets no weights, promotes nothing, and does not discover Rollout objects. The canary must
# have two pods or more, and under half of all. A lone one that fails only pages.
# Needs: Istio's metrics, by query, and Kubernetes as the inventory's source and as the actuator.
# A range of `[1m]` has no value unless they are scraped at least every 30 s.
format: 1
signals:
  deploy: {of: service, role: deploy}
  excess_errors:
    of: instance
    # The `exported_` labels name the pod if these metrics are federated without `honor_labels`.
    query: >-
      sum by (namespace, destination_workload, pod, exported_namespace, exported_pod)
      (rate(istio_requests_total{reporter="destination", response_code=~"5.."}[1m])
      or 0 * rate(istio_requests_total{reporter="destination"}[1m]))
      / sum by (namespace, destination_workload, pod, exported_namespace, exported_pod)
      (rate(istio_requests_total{reporter="destination"}[1m]))
      - on (namespace, exported_namespace, destination_workload) group_left
      quantile by (namespace, exported_namespace, destination_workload) (0.5,
      sum by (namespace, destination_workload, pod, exported_namespace, exported_pod)
      (rate(istio_requests_total{reporter="destination", response_code=~"5.."}[1m])
      or 0 * rate(istio_requests_total{reporter="destination"}[1m]))
      / (sum by (namespace, destination_workload, pod, exported_namespace, exported_pod)
      (rate(istio_requests_total{reporter="destination"}[1m])) > 0))
conditions:
  worse_than_peers: {signal: excess_errors, fires: {above: 0.02}, clears: {below: 0.01}, for_s: 300, reset_by_deploy: true}
actions:
  abort_canary:
    target: service
    verb: rollback_deploy
    reverts_deploy_within_s: 1800
    when: [{condition: worse_than_peers, is: firing}]
    settles_s: 300
rules:
  few_aborts: {type: budget, action: abort_canary, per: site, share: 0.1, at_least: 4, within_s: 900, page: true}
