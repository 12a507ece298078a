version: 1
boot_file: boot.csv
durations_file: durations.csv
faults:
  - {at: 30m, action: set_budget, domain: site, budget_watts: 9000000}
  - {at: 10m, action: kill_leader, for: 2m}
  - {at: 20m, action: power_cut, domain: pd-001, for: 3m}
  - {at: 10m, action: isolate, machine: M2}
