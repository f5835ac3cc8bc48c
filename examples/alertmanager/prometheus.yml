# Add this to Prometheus's configuration. It sends one series a host, which stops when the host does,
# and `up`, which shows that an alert did not resolve just because its exporter was away.
remote_write:
  - url: http://127.0.0.1:7100/api/v1/write
    authorization: {credentials_file: token}
    write_relabel_configs:
      - {source_labels: [__name__], regex: node_time_seconds|up, action: keep}
