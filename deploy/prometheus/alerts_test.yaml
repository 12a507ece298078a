rule_files: [alerts.yaml]
tests:
  - name: a healthy region raises nothing, also across a failover
    interval: 1m
    input_series:
      - {series: 'up{job="lumen-ledger", region="r", instance="a"}', values: 1+0x10 0 0 1+0x60}
      - {series: 'lumen_ledger_ready{job="lumen-ledger", region="r", instance="a"}', values: 1+0x60}
      - {series: 'lumen_region_state{region="r", instance="a", state="serving"}', values: 1+0x10 stale}
      - {series: 'lumen_region_state{region="r", instance="b", state="serving"}', values: _x11 1+0x60}
      - {series: 'lumen_region_stalls{region="r"}', values: 0+0x60}
      - {series: 'lumen_region_services{region="r", state="refused"}', values: 0+0x60}
      - {series: 'lumen_region_machines{region="r", state="confirmed"}', values: 99+0x60}
      - {series: 'lumen_region_machines{region="r", state="suspended"}', values: 1+0x60}
      - {series: 'lumen_domain_draw_watts{region="r", domain="pd-1"}', values: 100+0x60}
      - {series: 'lumen_domain_budget_watts{region="r", domain="pd-1"}', values: 100+0x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}

  - name: no ledger node answers
    interval: 1m
    input_series:
      - {series: 'up{job="lumen-ledger", region="r", instance="a"}', values: 0+0x10}
    alert_rule_test:
      - alertname: LumenNoLeader
        eval_time: 1m
        exp_alerts:
          - exp_labels: {region: r, severity: critical}
            exp_annotations: {summary: "No ledger node leads with current data, so starts and lookups wait. Run lumen status."}
      - alertname: LumenLedgerNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: lumen-ledger, region: r, instance: a, severity: warning}
            exp_annotations: {summary: Ledger node a is down or has no leader. Run lumen doctor.}

  - name: each problem of the region raises its alert
    interval: 1m
    input_series:
      - {series: 'lumen_region_state{region="r", state="standby"}', values: 1+0x40}
      - {series: 'lumen_region_paused{region="r"}', values: 1+0x40}
      - {series: 'lumen_region_paused{region="other"}', values: 0+0x40}
      - {series: 'lumen_region_stalls{region="r"}', values: 2+0x40}
      - {series: 'lumen_region_services{region="r", state="refused"}', values: 3+0x40}
      - {series: 'lumen_region_machines{region="r", state="confirmed"}', values: 98+0x40}
      - {series: 'lumen_region_machines{region="r", state="suspended"}', values: 2+0x40}
      - {series: 'lumen_domain_draw_watts{region="r", domain="pd-1"}', values: 130+0x40}
      - {series: 'lumen_domain_budget_watts{region="r", domain="pd-1"}', values: 100+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LumenRecoveryStalled"}', value: 1}
          - {labels: '{alertname="LumenDrawAboveBudget"}', value: 1}
          - {labels: '{alertname="LumenServicesRefused"}', value: 1}
          - {labels: '{alertname="LumenPaused"}', value: 1}
          - {labels: '{alertname="LumenMachinesMissing"}', value: 1}
    alert_rule_test:
      - alertname: LumenDrawAboveBudget
        eval_time: 0m
        exp_alerts:
          - exp_labels: {region: r, domain: pd-1, severity: critical}
            exp_annotations: {summary: Domain pd-1 is charged 30 W above its budget. Shed load with lumen stop.}

  - name: an outdated plan raises an alert, and an old one that a sync confirms does not
    interval: 1m
    input_series:
      - {series: 'lumen_sync_state{region="held", state="held"}', values: 1+0x40}
      - {series: 'lumen_sync_drift_items{region="held", kind="set_aside"}', values: 2+0x40}
      - {series: 'lumen_sync_state{region="silent", state="silent"}', values: 1+0x40}
      - {series: 'lumen_sync_confirmation_age_seconds{region="silent"}', values: 7000+60x40}
      - {series: 'lumen_plan_age_seconds{region="manual"}', values: 700000+60x40}
      - {series: 'lumen_region_state{region="manual", state="standby"}', values: 1+0x40}
      - {series: 'lumen_plan_age_seconds{region="current"}', values: 700000+60x40}
      - {series: 'lumen_region_state{region="current", state="standby"}', values: 1+0x40}
      - {series: 'lumen_sync_state{region="current", state="current"}', values: 1+0x40}
      - {series: 'lumen_sync_confirmation_age_seconds{region="current"}', values: 20+0x40}
      - {series: 'lumen_sync_drift_items{region="current", kind="unplaced"}', values: 2+0x40}
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LumenSyncHeld", region="held"}', value: 1}
          - {labels: '{alertname="LumenPlanDrift", region="held"}', value: 1}
          - {labels: '{alertname="LumenSyncFailing", region="silent"}', value: 1}
          - {labels: '{alertname="LumenPlanUnconfirmed", region="silent"}', value: 1}
          - {labels: '{alertname="LumenPlanOld", region="manual"}', value: 1}
