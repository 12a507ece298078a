# Example alerts. They expect the job lumen-ledger, with a label region (docs/monitoring.md).
groups:
  - name: lumen
    rules:
      - alert: LumenNoLeader
        expr: count by (region) (up{job="lumen-ledger"}) unless on (region) lumen_region_state
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No ledger node leads with current data, so starts and lookups wait. Run lumen status.

      - alert: LumenLedgerNodeDown
        expr: up{job="lumen-ledger"} == 0 or lumen_ledger_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Ledger node {{ $labels.instance }} is down or has no leader. Run lumen doctor."

      - alert: LumenRecoveryStalled
        expr: max by (region) (lumen_region_stalls) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Work waits for an operator. Run lumen status.

      - alert: LumenDrawAboveBudget
        expr: max by (region, domain) (lumen_domain_draw_watts - lumen_domain_budget_watts) > 0
        labels: {severity: critical}
        annotations:
          summary: "Domain {{ $labels.domain }} is charged {{ $value }} W above its budget. Shed load with lumen stop."

      - alert: LumenServicesRefused
        expr: max by (region) (lumen_region_services{state="refused"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Services on a hard cycle would not start. Run lumen doctor.

      - alert: LumenPaused
        expr: max by (region) (lumen_region_paused) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Grants are paused, and would stay so after a power cut. Run lumen events, then lumen resume.

      - alert: LumenMachinesMissing
        expr: sum by (region) (lumen_region_machines{state!="confirmed"}) / sum by (region) (lumen_region_machines) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the machines have no working agent. Run lumen doctor."

      - alert: LumenSyncHeld
        expr: max by (region) (lumen_sync_state{state="held"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A large removal waits for an operator, and the plan follows no change meanwhile. Run lumen status.

      - alert: LumenSyncFailing
        expr: max by (region) (lumen_sync_state{state=~"failing|silent"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: lumen sync has stopped, or cannot read or apply the changes. Run lumen status.

      - alert: LumenPlanUnconfirmed
        expr: max by (region) (lumen_sync_confirmation_age_seconds) > 2 * 3600
        labels: {severity: critical}
        annotations:
          summary: "The plan last matched the scheduler {{ $value | humanizeDuration }} ago. Run lumen status."

      - alert: LumenPlanDrift
        expr: max by (region) (lumen_sync_drift_items{kind="set_aside"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The plan does not follow {{ $value }} invalid items. Run lumen doctor."

      # Delete this one if the placement of a region in standby never changes.
      - alert: LumenPlanOld
        expr: max by (region) (lumen_plan_age_seconds) > 7 * 86400 and on (region) lumen_region_state{state="standby"} unless on (region) lumen_sync_state
        labels: {severity: warning}
        annotations:
          summary: The plan is over a week old, and no lumen sync confirms it. Import and apply the present placement.
