# Journal

One entry for each key design decision: the problem, the options with their numbers, and the wrong guesses. [Fixed bugs](bugs/README.md) have a file each.

## The ledger and its protocol

- [The wide quorum](wide-quorum.md)
- [Witnesses that follow the plan](witness-renewal.md)
- [Slow disks, and leaders that are alive but unfit](ledger-health.md)
- [An overloaded leader](overload.md)
- [Full links, and distributing the ready set](ready-set-distribution.md)
- [The confirmed machines as a set of their own](confirmed-machines.md)
- [Late agents, and the end of postponed suspensions](late-agents.md)
- [Faults on the path of a heartbeat](heartbeat-paths.md)
- [Frames or gRPC](stream-framing.md)
- [One batch in flight, and messages that carry state](one-batch-in-flight.md)
- [The path of a ready record](write-path.md)
- [Distrusting old ready records cheaply](old-ready-records.md)
- [Moving agents to other ledger nodes](ledger-repair.md)
- [Known issues, by the faults that they need](fault-counts.md)
- [Real power loss](power-loss.md)
- [Key type, key exchange and time in TLS](tls-handshake.md)

## Plans and inputs

- [Reading manifests and scenarios](input-readers.md)
- [Bounding the cost of bad input](input-limits.md)
- [Importers](importers.md)
- [A pod's readiness without the kubelet](kubelet-probes.md)
- [The commands of imported services](imported-commands.md)
- [Choosing the soft edges to break](cycle-breaking.md)
- [Ranking single points of failure](single-points.md)
- [The plan's encoding](plan-encoding.md)
- [Plan changes](plan-changes.md)
- [A plan that follows Kubernetes](plan-sync.md)
- [Plan changes as differences](plan-differences.md)
- [Reclaiming removed rows](reclaimed-rows.md)
- [A stored identity for instances and their data directories](instance-identity.md)
- [New ports, machines and addresses, and shutdown](takeovers.md)
- [Writing 40,000 self-contained directories](data-directories.md)

## Scheduling

- [Instances that are in no plan](replacement.md)
- [Evidence that a silent machine is off](power-evidence.md)
- [Reservations that yield](yielding-reservations.md)
- [One admitted set instead of reservations](admitted-set.md)
- [What only a person can decide](decisions.md)
- [Stateless scheduling passes](scheduler-passes.md)
- [The order of starts](start-order.md)
- [Checking the order of a small region by rollouts](rollouts.md)
- [The first grants after a reboot](first-grants.md)
- [Preparing starts while their dependencies start](preparation.md)
- [One soft_timeout clock for each target](soft-timeout.md)
- [Starts that hold what their dependency needs](blocked-starts.md)
- [Preemption on evidence](advisory-preemption.md)
- [Recovering despite undeclared dependencies](observed-edges.md)
- [A lower bound with power and start limits](tight-bound.md)
- [Durations from earlier recoveries](recorded-durations.md)
- [Explaining a simulated run](planning.md)

## Agents

- [Marking a process with its grant](grant-marker.md)
- [Launches that block](launch-isolation.md)
- [A launch is the agent's last check](last-check.md)
- [The cost of a launch](launch-cost.md)
- [Back-pressure on launches](back-pressure.md)
- [What must outlive the agent: the state holder](state-holder.md)
- [Adopting external instances](external-adoption.md)
- [Real services, and their users](real-services.md)
- [Failures after readiness](restarts.md)
- [Probes that harmed or misjudged a start](probes.md)
- [Discovery subsets and negative answers](discovery-answers.md)
- [From a ready dependency to a launch](launch-latency.md)
- [The speed of one agent's lookups](lookup-speed.md)
- [Finding the instance that made a lookup](lookup-attribution.md)
- [An agent's memory](agent-memory.md)
- [What an idle agent costs](idle-agent.md)
- [Protecting the agent from its instances](agent-protection.md)

## Operating

- [Diagnosing a recovery without slowing it](diagnosis.md)
- [What the operator was told that was false](false-statements.md)
- [The forecast](forecast.md)
- [Controls as ledger state](controls.md)
- [Who owns a machine after a handover](handover.md)
- [Starts that another supervisor makes](gated-starts.md)
- [The identity of pods and other callers](caller-identity.md)
- [Opening gates within the budgets](automatic-handover.md)
- [Holding what went down in standby](downtime-holds.md)
- [Recording a real recovery](recovery-recording.md)
- [Asking 40,000 agents](doctor-survey.md)
- [Revoking and rotating certificates](certificate-rotation.md)
- [Joining while the CA is offline](machine-issuers.md)
- [The systemd units](systemd-units.md)
- [A trial by a new operator](operator-trial.md)
- [Organizing the manual](manual.md)
- [The module path](module-path.md)
- [A separate program for the daemons](daemon-program.md)
- [Removing code](removals.md)
- [Timing every command](command-timing.md)
- [The cost of a diagnosis at 5 times the region](diagnosis-cost.md)

## Rehearsing and checking

- [The baseline](baseline.md)
- [Scenarios that contradict the manifest](true-scenarios.md)
- [Windows against overloaded dependencies](windows.md)
- [A real herd behind PostgreSQL](postgres-herd.md)
- [Inference on regions of other shapes](inference-on-other-shapes.md)
- [The builds behind the first release's figures](measured-builds.md)
- [Figures of the first release](first-release-figures.md)
- [Where the time went at b72c9077](starting-point.md)
- [Where the time goes with 2,000 real machines on one host](fleet-on-one-host.md)
- [Where the time goes with 40,000 real machines](full-fleet.md)
- [A checker that is sound and still strict](checker.md)
- [What the simulation models](simulation-model.md)
- [One seeded simulation of the whole protocol](protocol-simulation.md)
- [What the large sweeps found](seed-sweeps.md)
- [Fixing what weakened checks had excused](strict-checks.md)
- [The first sweep of the combined redesigns](combined-sweep.md)
- [How a drill collects events](drill-event-transport.md)
- [Light fake processes](drill-fake-processes.md)
- [Making a fault hit at the intended moment](fault-drills.md)
- [Faults that leave a process alive](untidy-faults.md)
- [40,000 agents on one host](full-size-drill.md)
- [A drill across hosts](multi-host-drill.md)
- [Measuring a real fleet](fleet-benchmark.md)
- [Regression scripts in CI](regression-in-ci.md)
- [Measuring writes and the storm](bench.md)
- [Judging growth over many power cuts](soak.md)
- [An independent check of the promises](independent-check.md)
