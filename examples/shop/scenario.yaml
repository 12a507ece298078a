version: 1
faults:
  - {at: 20s, action: power_cut, for: 3s}
