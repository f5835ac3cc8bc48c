# For series that come seldom, and whose usual levels differ a thousandfold.
# `anomaly` is what a recording rule would give: by how many spreads errors or latency exceed their usual level.
format: 1
signals:
  anomaly: {of: instance}
  deploy: {of: service, role: deploy}
unknown_after_s: 100
conditions:
  failing: {signal: anomaly, fires: {above: 3}, clears: {below: 2}, samples: 2, reset_by_deploy: true}
actions:
  roll_back:
    target: service
    reverts_deploy_within_s: 900
    when: [{condition: failing, is: firing}]
