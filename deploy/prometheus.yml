rule_files:
  - alerts.yml

scrape_configs:
  - job_name: loom
    scrape_interval: 10s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/loom-ca.pem
    # loom token --subject prometheus --role operator --valid-for 365d
    authorization:
      credentials_file: /etc/prometheus/loom-token
    static_configs:
      - targets: ["n1.game.example.com:7700", "n2.game.example.com:7700", "n3.game.example.com:7700"]
