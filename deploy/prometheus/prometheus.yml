# Scrapes the cluster of `make up`. Give each cluster its own `cluster` label: the alerts group by it.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: synod
    static_configs:
      - labels: {cluster: local, process: log}
        targets: ["127.0.0.1:4431", "127.0.0.1:4432", "127.0.0.1:4433"]
      - labels: {cluster: local, process: store}
        targets: ["127.0.0.1:4441", "127.0.0.1:4442", "127.0.0.1:4443"]
      - labels: {cluster: local, process: router}
        targets: ["127.0.0.1:4440"]
      # Only MariaDB has a binlog server. Add it there, so that SynodProcessDown and SynodBinlogReaderStranded cover it.
      # - labels: {cluster: local, process: binlog}
      #   targets: ["127.0.0.1:4430"]
