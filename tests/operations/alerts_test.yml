# For `promtool test rules`. n2 is cut off throughout, and what it last knew must raise no alert.
rule_files: [../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'galewatch_ready{job="galewatch", instance="n1"}', values: 1x19 0x10}
      - {series: 'galewatch_ready{job="galewatch", instance="n2"}', values: 0x30}
      - {series: 'galewatch_unfinished_actions{instance="n1", state="unknown"}', values: 0x9 1x20}
      - {series: 'galewatch_unfinished_actions{instance="n2", state="unknown"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="GalewatchMachineNotReady"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="GalewatchOutcomeUnknown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="GalewatchCannotDecide"}', value: 1}
