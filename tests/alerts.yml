# Run with `promtool test rules tests/alerts.yml`.
rule_files: [../deploy/alerts.yml]
tests:
  - name: an order is gone only at a node that is up and has caught up
    interval: 1m
    input_series:
      - series: tidewater_order_overdue_seconds{job="tidewater", instance="down", prefix="nightly"}
        values: 0x5 stale
      - series: tidewater_caught_up{job="tidewater", instance="down"}
        values: 1x5 stale
      - series: tidewater_order_overdue_seconds{job="tidewater", instance="restored", prefix="nightly"}
        values: 0x5 stale
      - series: tidewater_caught_up{job="tidewater", instance="restored"}
        values: 1x5 0x40
      - series: tidewater_order_overdue_seconds{job="tidewater", instance="up", prefix="nightly"}
        values: 0x5 stale
      - series: tidewater_caught_up{job="tidewater", instance="up"}
        values: 1x45
    alert_rule_test:
      - alertname: TidewaterOrderGone
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: tidewater, instance: up, prefix: nightly}
            exp_annotations:
              summary: The standing order for nightly has gone. If it was not cleared on purpose, run tidewater status.
