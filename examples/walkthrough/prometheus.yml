# Prometheus scrapes one host and writes what it sees to Galewatch. docs/walkthrough.md uses this file.
global:
  scrape_interval: 1s
  external_labels:
    prometheus_replica: a  # Give each server of an HA pair its own value.

scrape_configs:
  - job_name: hosts
    static_configs:
      - targets: ["127.0.0.1:9100"]
        labels: {host: node-1}

# With a load balancer, one entry is enough. Without one, write to three machines, so that any two may fail.
# A sample that arrives three times is stored three times, and counts once.
remote_write:
  - &galewatch
    url: http://127.0.0.1:7100/api/v1/write
    authorization: {credentials_file: token}
    queue_config: {batch_send_deadline: 200ms}  # The default would add up to 5 s to every decision.
    write_relabel_configs:
      - {source_labels: [__name__], regex: "hw_errors|error_rate|latency_ms|quota_used|burn_in|launch|up", action: keep}
  - {<<: *galewatch, url: "http://127.0.0.1:7120/api/v1/write"}
  - {<<: *galewatch, url: "http://127.0.0.1:7140/api/v1/write"}
