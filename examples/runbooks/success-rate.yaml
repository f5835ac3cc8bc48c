# Roll back a deploy once three of ten measurements put its pods' success rate under 95%.
# Source: Argo Rollouts' success-rate analysis (argoproj/argo-rollouts). That measures the whole service every
# five minutes. This measures each pod every minute, so that the old version's errors are not held against the new.
# Needs: Istio's metrics, by query, and Kubernetes as the inventory's source and as the actuator.
# A range of `[1m]` has no value unless they are scraped at least every 30 s.
format: 1
signals:
  deploy: {of: service, role: deploy}
  success_rate:
    of: instance
    every_s: 60
    # Without `or`, a pod that has never succeeded would have no value, and so would not fail.
    # The `exported_` labels name the pod if these metrics are federated without `honor_labels`.
    query: >-
      sum by (namespace, pod, exported_namespace, exported_pod)
      (rate(istio_requests_total{reporter="destination", response_code!~"5.."}[1m])
      or 0 * rate(istio_requests_total{reporter="destination"}[1m]))
      / sum by (namespace, pod, exported_namespace, exported_pod)
      (rate(istio_requests_total{reporter="destination"}[1m]))
conditions:
  unsuccessful:
    {signal: success_rate, fires: {below: 0.95}, clears: {above: 0.95}, samples: 3, out_of: 10, reset_by_deploy: true}
actions:
  roll_back:
    target: service
    verb: rollback_deploy
    reverts_deploy_within_s: 1800
    when: [{condition: unsuccessful, is: firing}]
    unless: [{failing_before_deploy: unsuccessful, because: the old version is no better}]
    settles_s: 300
rules:
  few_rollbacks: {type: budget, action: roll_back, per: site, share: 0.1, at_least: 4, within_s: 900, page: true}
