# Prometheus configuration. The alerts expect one cluster, under the job name tollway.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tollway
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: secrets/ca.crt}
    authorization: {credentials_file: secrets/read.token}
    static_configs:
      - targets:
          - a.tollway.example:7400
          - b.tollway.example:7400
          - c.tollway.example:7400
          - d.tollway.example:7400
          - e.tollway.example:7400
