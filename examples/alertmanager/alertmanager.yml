# Alertmanager tells Galewatch how each alert stands. policy.yaml says what to do about it.
route:
  receiver: galewatch
  group_by: [alertname, host]
  group_wait: 0s  # The default would add 30 s to every decision.
  group_interval: 1s  # And this one, 5 minutes to every recovery.
  repeat_interval: 1m  # Well under the policy's unknown_after_s. The default is 4 hours.

receivers:
  - name: galewatch
    webhook_configs:
      - url: http://127.0.0.1:7100/v1/alerts
        http_config:
          authorization: {credentials_file: token}
