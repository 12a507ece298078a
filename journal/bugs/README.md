# Bugs

One file for each bug that has had a fix. The open ones are the known issues of the README.

- [An unkillable exec probe ended all supervision](agent-01-unkillable-probe.md)
- [A wrapped command ran without its dependency](agent-03-wrapped-command-without-dependency.md)
- [A stopped daemon became ready after an agent restart or pause](agent-04-stopped-daemon-ready.md)
- [Two replacements shared one data directory](agent-07-replacements-share-directory.md)
- [An adopted replacement lost its directory](agent-08-adopted-replacement-directory.md)
- [Another program's listener passed the probe](agent-09-other-listener.md)
- [An agent restart kept a hung instance listed](agent-11-restart-extends-hang.md)
- [With `user`, an exec probe could not open /dev/stderr](agent-12-probe-cannot-open-stderr.md)
- [An agent crash during a launch stalled the instance](agent-14-crash-during-launch.md)
- [Notify messages were lost with the state holder](agent-15-notifications-lost.md)
- [An exec probe whose execve blocked failed only after 10 s](agent-18-blocked-probe-launch.md)
- [A slow execve completed while the agent was paused or dead](agent-23-slow-execve-with-paused-agent.md)
- [A directory name that is not UTF-8 blocked every launch with `user`](agent-25-name-not-utf8.md)
- [The idle holder discarded the proof that a grant was not launched](agent-26-idle-holder-drops-proof.md)
- [An instance with more processes than the agent has descriptors stayed listed](agent-27-more-processes-than-descriptors.md)
- [An agent restart reset two timers](agent-29-restart-resets-timers.md)
- [A replacement of a service with a long name could not be launched](agent-31-long-replacement-name.md)
- [Waiting DNS queries made HAProxy drop healthy backends](clients-01-waiting-dns-queries.md)
- [Idle DNS connections locked out new clients](clients-02-idle-dns-connections.md)
- [After an address change, discovery listed an endpoint that was never ready](clients-03-address-change.md)
- [A tentative IPv6 address counted as assigned](clients-04-tentative-address.md)
- [HAProxy found only one instance on each machine](clients-05-haproxy-recipe.md)
- [lumen logs printed another instance's log](clients-07-logs-from-stale-node.md)
- [In a mixed region each `getaddrinfo` took 15 s](clients-08-mixed-address-families.md)
- [Unbound blocked an agent long after its restart](clients-09-unbound-recipe.md)
- [Large DNS answers delayed all lookups of the agent](clients-12-large-dns-answers.md)
- [An agent restart changed the offsets of a rotated log](clients-60-log-offset-after-restart.md)
- [A request limit looked like an outage of the ledger](clients-61-request-limit-as-outage.md)
- [An imported pod was ready before the kubelet said so](field-14-kubelet-probe-semantics.md)
- [A deleted pod was listed again through another program](field-12-deleted-host-network-pod.md)
- [The systemd import gated a unit of the early boot](field-15-early-boot-unit.md)
- [The systemd import refused a read-only mount of the wait socket](field-16-read-only-wait-socket.md)
- [The key of a machine issuer acted as a revoked machine](repair-90-issuer-signs-for-revoked-machine.md)
- [A machine in a reboot loop was never reported or replaced](field-09-reboot-loop.md)
- [A primary that was retired 45 s before a power cut started again](field-13-retired-primary.md)
- [A hung watch was confirmed as current](connectors-05-hung-watch.md)
- [The host of a readiness probe was dropped](connectors-07-probe-host.md)
- [The sync was current after a move or a rollback](connectors-08-current-after-manual-change.md)
- [The policy and the import gave a pod different names](connectors-09-service-names.md)
- [A new machine got no directory, or kept an outdated one](connectors-10-machine-directories.md)
- [An argument lost its leading "! "](connectors-11-bare-yaml-tag.md)
- [CSV rows and cells were lost silently](connectors-12-csv-rows.md)
- [COMPOSE_FILE was ignored](connectors-14-compose-file.md)
- [A missing Kubernetes page was noticed only if it was the last](connectors-15-missing-page.md)
- [A label selector was applied to a workload's first pod](connectors-16-label-selector.md)
- [An approval applied another removal](connectors-19-approval-scope.md)
- [Three kinds of drop-in directory were not read](connectors-21-drop-in-directories.md)
- [A staged change of the sync was activated after lumen arm](connectors-22-activation-after-arm.md)
- [A bad annotation removed or softened an established hard edge](connectors-23-established-edge.md)
- [The first pod of a rollout changed the probe of all](connectors-60-rollout-probe.md)
- [Declarations of a pod were dropped without a note](connectors-63-dropped-declarations.md)
- [An edge passed to another namespace's service](connectors-70-edge-to-other-namespace.md)
- [An orphaned pod took the service name from its workload](connectors-80-orphaned-pod.md)
- [A deleted workload hid that of the default namespace](connectors-81-deleted-workload.md)
- [An approval applied the removal of a dependent](connectors-82-approval-of-dependent.md)
- [A scale-down removed the gated instance that ran](gated-96-scale-down-removes-running-instance.md)
- [A pod without an owner took the service of a Deployment](connectors-97-bare-pod.md)
- [The first annotated pod took the service from its siblings](connectors-95-annotated-pod.md)
- [A softened edge made other edges soft](connectors-94-softened-edge-softens-others.md)
- [A static pod that moved or became a DaemonSet stopped the sync](connectors-93-static-pod-change-fails-sync.md)
- [A pod with another host port was probed where it does not listen](connectors-96-probe-ignores-port-mapping.md)
- [A workload changed the base file's service of its name](connectors-92-workload-alters-base-service.md)
- [The agent forgot a live pod](gated-93-live-pod-forgotten.md)
- [One process counted twice after a rollout](gated-92-ended-caller-counts-twice.md)
- [A pod got the instance of another host port](gated-91-other-host-port.md)
- [A unit passed its probe through the listener of another](reading-units-share-port.md)
- [The agent could not tell a deleted pod from a failing one](reading-pod-existence.md)
- [A rollout judged all pods by the probe of most](reading-probe-of-each-revision.md)
- [A slow decline emptied the plan](earlier-1.17-slow-decline.md)
- [The sync dropped the hard edges to a workload without a pod](reading-dependency-without-pod.md)
- [lumen doctor passed without plan.bin or raft/store](reports-83-missing-plan-or-store.md)
- [lumen doctor still passed while the disks of the ledger nodes hung](reports-09-survey-timeout.md)
- [A shared port made an instance ready](earlier-1.6-shared-port.md)
- [The memory for a flow mapping was underestimated](earlier-2.17-keys-without-values.md)
- [An instance whose settings were lost was never probed](earlier-2.8-unprobed-instance.md)
- [A local user kept the agent from starting or launching](earlier-4.2-occupied-sockets.md)
- [The checker's rule for a displaced duplicate was too wide](earlier-6.1-wide-duplicate-rule.md)
- [A build without optimization failed to link](earlier-debug-build.md)
- [A caller got an instance with another port](gated-01-caller-port-ignored.md)
- [Healthy pods were never ready in standby](gated-02-caller-tied-to-one-row.md)
- [An instance whose probe has its own port was never held](gated-04-probe-port-not-held.md)
- [Late machines of a domain's outage lost the order](gated-05-domain-late-machine.md)
- [Blocked pods kept their dependency from restarting](gated-06-blocked-pods-deadlock.md)
- [Instances that never ran counted as a drain](gated-07-added-instances-end-hold.md)
- [One process counted as two ready instances](gated-08-added-instance-counted-twice.md)
- [Callers beyond the first 32 were ignored](gated-09-callers-above-32.md)
- [Callers hung in standby after a fault of a directory](gated-10-wait-directory-faults.md)
- [A unit that Lumen had stopped never started again](gated-11-preempted-unit-stays-down.md)
- [A static pod without a port stalled the second recovery](gated-13-static-pod-second-outage.md)
- [A restart of the agent opened a gate that did not fit](gated-14-agent-restart-opens-gate.md)
- [A planned outage waited for deleted pods](gated-15-stop-waits-for-deleted-pods.md)
- [In standby an `external` instance kept its old probe](gated-17-external-keeps-old-probe.md)
- [A `oneshot`, a hung start and a port change escaped the hold](gated-18-other-missed-holds.md)
- [The handover started refused and blocked services](gated-19-handover-starts-refused.md)
- [A machine added while the region was armed got grants without its gate](gated-20-machine-added-while-armed.md)
- [The admission policy broke quotas](gated-21-policy-breaks-quota.md)
- [The handover started an `after_fence` instance beside its replacement](gated-23-gate-beside-replacement.md)
- [A deleted pod became ready at another pod's address](gated-26-reused-pod-address.md)
- [A retried stop_command ended the next process](gated-60-stop-command-hits-successor.md)
- [The notice of an exit was lost](gated-61-exit-notice-lost.md)
- [A corrected plan lost a moved task](gated-63-corrected-plan-loses-task.md)
- [A paused caller started without its dependency](gated-64-paused-caller-starts-late.md)
- [A repeated call started a removed or refused service](gated-65-join-starts-removed-service.md)
- [A repeated call kept a machine suspended](gated-66-repeated-call-loses-recheck.md)
- [A second election hid a power cut](ledger-70-second-election.md)
- [An instance that was added under a stop outlasted the power cycle](ledger-71-added-instance-held.md)
- [One reboot during a restart of the ledger ended controls](ledger-72-reboot-before-survivors.md)
- [Reboots were counted for the wrong outage](ledger-73-evidence-of-an-outage.md)
- [The repeat of a fence under its request ID was refused](ledger-76-repeated-fence.md)
- [A gated unit was skipped for good](package-03-gated-unit-skipped.md)
- [A late data disk skipped the daemons and opened the gate](package-04-late-data-disk.md)
- [One failure of the gate stalled a machine for its boot](package-06-gate-fails-once.md)
- [Three defects of the units and the package](package-07-unit-settings.md)
- [The dashboard offered `lumen start` of a held instance without its condition](pages-06-hold-without-condition.md)
- [A machine with a reused ID never registered](plans-12-reused-machine-id.md)
- [In standby an exec probe never got a new `env`](plans-14-observed-probe-keeps-env.md)
- [A leader that heard only its local relay kept its office](record-01-leader-with-local-relay.md)
- [Paused relay candidates kept a dead machine listed](record-02-heartbeats-behind-paused-relays.md)
- [Failovers with restarting nodes kept a dead machine listed without bound](record-03-restarts-keep-dead-machine.md)
- [A long poll missed a plan change after its agent restarted](record-06-long-poll-after-restart.md)
- [A second failover forgot the machines that the first had suspended](record-07-second-failover-partial-answers.md)
- [A silent relay suspended healthy machines](record-08-silent-relay.md)
- [A rolling restart of the ledger suspended every machine](record-09-rolling-restart-suspends-all.md)
- [A plan change suspended a relay group whose best candidate was down](record-10-boot-delays-in-service.md)
- [A plan change suspended a relay group whose best candidate was down](record-10-boot-delays-in-service.md)
- [With slow syncs, steady exits on one machine stopped all lookups](record-12-steady-withdrawals-stop-lookups.md)
- [After a failover with slow syncs, answers omitted healthy machines](record-14-partial-answers-with-slow-syncs.md)
- [A machine that sent heartbeats was suspended, and could be fenced](record-15-outdated-plan-suspends-machine.md)
- [A failover kept a dead machine listed for over 9 s](record-16-dead-machine-across-failover.md)
- [In a large region the fallback to the ledger nodes came too late](record-17-late-fallback.md)
- [A removed machine's DNS name kept resolving](record-18-removed-machine-in-dns.md)
- [A passing loss of the address blocked a replacement](record-41-address-loss-blocks-replacement.md)
- [Relay candidates without a path to the ledger suspended their group](record-43-cut-off-candidates.md)
- [One election during the rolling upgrade ended the quorum](repair-07-election-during-upgrade.md)
- [The ca.pem of a reissued machine lacked the copy of cluster.json](repair-10-issued-ca-file.md)
- [lumen status suggested a forced stop of the region](reports-01-suggested-stop.md)
- [lumen doctor passed although no machine ran lumen gate](reports-02-missing-gate.md)
- [The alert for a pause never fired in standby](reports-03-pause-in-standby.md)
- [lumen doctor passed with directories and programs that a start cannot use](reports-04-unusable-directory.md)
- [The forecast ignored queues that follow each other](reports-05-forecast-of-chained-queues.md)
- [lumen doctor passed with a budget that admits no cold start](reports-08-infeasible-budget.md)
- [An unrelated probe hid a permanent stall](reports-10-probe-hides-stall.md)
- [A decision freed nothing, or its command was refused](reports-11-decision-frees-nothing.md)
- [The suggested budget was lower than the present one](reports-14-lower-budget.md)
- [After a long outage, a dead machine was no stall for as long again](reports-15-boot-estimate.md)
- [The ca.pem of a reissued machine lacked the copy of cluster.json](repair-10-issued-ca-file.md)
- [lumen logs printed another instance's log](clients-07-logs-from-stale-node.md)
- [A second election hid a power cut](ledger-70-second-election.md)
- [An instance that was added under a stop outlasted the power cycle](ledger-71-added-instance-held.md)
- [Reboots were counted for the wrong outage](ledger-73-evidence-of-an-outage.md)
- [The repeat of a fence under its request ID was refused](ledger-76-repeated-fence.md)
- [An edge passed to another namespace's service](connectors-70-edge-to-other-namespace.md)
- [One reboot during a restart of the ledger ended controls](ledger-72-reboot-before-survivors.md)
- [An emulated agent adopted the instance of another machine](drill-agent-adopts-reused-row.md)
- [A move started a second process beside that of a former port](repair-50-move-beside-predecessor.md)
- [`--stop-removed` missed a machine that registered after `lumen recover`](repair-51-stop-removed-after-recover.md)
- [A plan change ignored what unregistered machines may run](repair-52-apply-ignores-unaccounted.md)
- [A plan change started a stopped instance](plans-04-stop-at-plan-change.md)
- [A kept move was not checked against a later manifest](plans-01-kept-move-unchecked.md)
- [A grant during the staging left a new placement waiting](plans-08-grant-during-staging.md)
- [`--stop-removed` ignored the replacement of a removed service](plans-10-stop-removed-replacement.md)
- [`lumen move` chose a machine on which Lumen starts nothing](plans-13-move-to-handed-over-machine.md)
- [An agent waited for a plan that did not exist](plans-17-agent-waits-for-later-plan.md)
- [A removed machine's `idle_watts` were freed while it ran](plans-18-idle-watts-of-removed-machine.md)
- [A completed `oneshot` ran again after a port change, and barred a change of type](plans-11-completed-oneshot-in-a-change.md)
- [A service that was broken everywhere was replaced without end](scheduler-02-unbounded-replacements.md)
- [A replacement waited behind a removed instance on its port](scheduler-03-replacement-behind-removed-instance.md)
- [A lost instance was not replaced beside a sibling that could not start](scheduler-09-lost-instance-not-replaced.md)
- [`lumen retry` kept the backoff of a replacement](scheduler-11-retry-keeps-backoff.md)
- [A machine that died during a restart disabled `unready_timeout`](scheduler-13-dead-machine-blocks-restarts.md)
- [Reboots during a loss of the quorum counted as a power cut](scheduler-17-shared-feed-after-quorum-loss.md)
- [An instance that was ready and then unready stayed starting](record-40-ready-then-unready.md)
- [Ledger time went back when an added node took office](ledger-14-ledger-time-goes-back.md)
- [A replacement became ready through another service's listener](scheduler-04-replacement-shares-probe-port.md)
- [The leader panicked after a plan change in a stalled recovery](scheduler-19-leader-panic.md)
- [A shutdown discarded systemd's order of gated units](package-70-shutdown-discards-unit-order.md)
- [An upgraded agent never started after a mount had been stopped](package-71-upgraded-agent-never-starts.md)
- [A call closed the grant of a live caller with the same address](gated-70-shared-address.md)
- [A shutdown ran the stop_command of a caller that had exited](gated-72-shutdown-stops-moved-caller.md)
- [An agent restart ended the hold of a retired oneshot](gated-73-agent-restart-ends-hold.md)
- [A gate never opened after a reboot in standby](gated-74-gate-waits-for-predecessor.md)
- [A stop interrupted the child that saves a daemon's data](agent-70-stop-interrupts-final-save.md)
- [A set-user-ID command ran hundreds of times under one grant](agent-80-setuid-command-with-hidepid.md)
- [A dead service became ready at the endpoint of a former caller](gated-80-former-caller-revived.md)
- [A healthy instance without a port was never probed](gated-81-exec-probe-not-run.md)
- [A soft edge with machine scope was timed for the whole region](large-04-machine-scope-soft-edges.md)
- [A move gave an instance a sibling's data directory](plans-70-move-takes-sibling-directory.md)
- [A reused row lost the record of its data directory](plans-71-row-reuse-loses-directory.md)
- [A move skipped a directory number on a fresh machine](plans-72-move-skips-directory-number.md)
- [A start was preempted during a pause](scheduler-14-preemption-in-pause.md)
- [A start that never came kept its reservation](scheduler-06-reservation-without-start.md)
- [A lowered budget left out the dependents of a running service](scheduler-08-lowered-budget.md)
- [A dead machine or a shortage discarded the only order that fits](large-01-complete-order-discarded.md)
- [Beside a dead machine, a domain restarted in an order that did not fit](large-02-domain-restart-order.md)
- [The last machine of a domain to boot lost its reservation](large-07-last-machine-to-boot.md)
- [A late machine with several instances lost its reservation](large-06-late-machine-reserve.md)
- [Retries of a hanging service starved a larger start](large-03-overdue-retries.md)
- [The start that a machine keeps for priority 0 starved all others](large-05-kept-start.md)
- [A service that was ready elsewhere took a domain's whole headroom](large-08-share-by-domain.md)
- [A large region left power idle for a dependency that could never start](large-10-withholding.md)
- [Beside a hung start, a free start was never used](scheduler-16-free-start.md)
- [A rejected grant of a replacement left its machine parked](scheduler-07-rejected-replacement-grant.md)
- [A soft dependency on an unheard machine had no timeout](scheduler-20-unheard-soft-dependency.md)
- [An instance with a used `max_attempts` of 1 or 2 did not count as failed](scheduler-05-exhausted-is-failed.md)
- [A stop outlasted lumen recover and lumen resume](repair-70-stop-outlasts-resume.md)
- [lumen recover from backups reinstated a fence that had ended](repair-71-ended-fence.md)
- [lumen recover dropped some stop orders without a pause](repair-91-stop-dropped-without-pause.md)
- [After recover had lost plan versions, a process was listed as another service](repair-92-process-listed-as-another-service.md)
- [A power cut after lumen recover reverted operator.yaml](repair-94-reverted-operator-config.md)
- [After lumen recover an after_fence instance never started](repair-72-stall-after-recover.md)
- [A report called P2 violated after `stay-off` or a shared feed](reports-06-false-budget-violation.md)
- [A report described the previous recovery while every machine was dark](reports-07-report-of-previous-recovery.md)
- [A report from files omitted stalls, and gave false causes](reports-12-report-from-files.md)
- [A run beat its bounds, and the critical path did not add up](reports-13-bound-and-path.md)
- [A drill of real services had findings for healthy ones](reports-16-real-drill-verdict.md)
- [The report said "Not serving" of a region that served](pages-01-dead-machine.md)
- [A lowered `min_ready` counted from time 0](pages-02-lowered-min-ready.md)
- [The report blamed a lost quorum on power and on services](pages-04-ledger-outage.md)
- [The report credited an unrelated action with ending a stall](pages-05-unrelated-action.md)
- [A false fence and an empty trace passed](reports-false-all-clear.md)
- [Wrong error statuses, readable Raft files, and leaked sockets](clients-10-statuses-modes-sockets.md)
- [lumen doctor reported a missing gate right after a handover](doctor-gate-reported-late.md)
- [A new placement lost its reservation while its predecessor exited](scheduler-80-predecessor-wait.md)
- [A stop gave an instance's run_watts away](scheduler-81-stop-releases-run-watts.md)
- [A port change during a stop signalled the dependency early](plans-80-port-change-breaks-stop-order.md)
- [A power cut after a partial outage kept a lowered min_ready](ledger-80-second-cut-hidden.md)
- [A killed lumen wait let the unit's own ExecStartPre= run](gated-83-ended-wait.md)
- [A fault of one minute left a service without power permanently](scheduler-82-passing-crash-loop.md)
- [Stopping a service that could not start took power from a healthy one](scheduler-85-stop-of-left-out-service.md)
- [One process without a port counted as two ready instances](gated-87-exec-probe-counts-twice.md)
- [A restart of the ledger after a partial outage ended controls](ledger-86-node-restart-after-partial-outage.md)
- [A stop order stayed on the row of a former port](plans-88-order-outlasts-its-former-row.md)
- [A move started in the directory of a sibling whose row was reused](reading-move-into-orphan-directory.md)
- [A replacement of fef1084 lost its directory after the upgrade](reading-legacy-replacement-directory.md)
- [A final save in a forked child had half of stop_timeout](reading-final-save-has-half-the-timeout.md)
- [The stop_command of an external instance was repeated after a handover](reading-external-stop-outlasts-handover.md)
- [A slow execve completed while the agent and its state holder were dead](reading-execve-outlasts-agent-and-holder.md)
- [An agent restart during a stop killed the final save](agent-36-restart-interrupts-final-save.md)
- [A daemon that hidepid hides ran twice](agent-34-hidden-daemon-runs-twice.md)
- [After recover had lost plan versions, an instance got another's data directory](repair-93-recovered-plan-changes-directory.md)
- [The gate opened when a disk without a mount unit failed](reading-disk-without-mount-unit.md)
- [The unit of an external dependency stopped before its dependents](package-73-external-unit-stops-first.md)
- [A dependency stopped while a slow unit still used it](reading-slow-unit-at-shutdown.md)
- [Two signals let a gated unit pass, and a stop of a waiting unit hung](reading-wait-killed-twice.md)
- [A gated unit with RootDirectory= never started](package-12-root-directory.md)
- [systemd held a unit whose soft edge Lumen had waived](gated-25-soft-order-is-never-waived.md)
- [An overloaded region flooded the ledger nodes, and never recovered](drill-fallback-floods-the-ledger.md)
- [Connections of agents stopped all ledger nodes](drill-connections-exhaust-descriptors.md)
- [The late return of a grant erased an observation](seed-late-return-erases-observation.md)
- [A renamed machine ran an instance twice](repair-96-renamed-machine.md)
- [The revocation of an issuer ended the quorum](repair-95-issuer-revocation-ends-quorum.md)
- [Stopping members counted toward a quorum](scheduler-37-stopping-members.md)
- [A new unready_timeout stopped a running instance](plans-38-new-unready-timeout.md)
- [A stop released the `run_watts` of an instance that could not restart at once](scheduler-30-stop-of-instance-that-cannot-restart.md)
- [A stop after a failed attempt released the `run_watts`](scheduler-31-stop-after-a-failed-attempt.md)
- [The sequence ignored the open grants of an earlier plan](scheduler-32-grants-of-an-earlier-plan.md)
- [An exit that was later excused lost its power](scheduler-35-excused-exit.md)
- [A crash loop lost power that nobody was waiting for](reading-crash-loop-yields-needlessly.md)
- [Failing replacements displaced each other from one spare slot](reading-replacements-displace-each-other.md)
- [Region 3,286 of the liveness search stalls](reading-stall-of-region-3286.md)
- [`lumen recover` ended standby, and left old nodes running](repair-140-recover-ends-standby.md)
- [An outage ended the stop on a machine that was only cut off](outage-ends-stop-of-silent-machine.md)
- [A live machine's `idle_watts` ended with its revocation](reading-idle-watts-of-revoked-machine.md)
- [An old certificate was accepted again when its machine got the same row](repair-22-old-certificate-after-row-reuse.md)
- [A host that missed the beginning of a CA rotation was locked out](repair-15-host-off-during-ca-rotation.md)
- [An argument with an anchor lost its leading "! "](reading-tag-after-anchor.md)
- [A CSV file with a comma after every row was refused](reading-trailing-comma.md)
- [A trace that is cut between two rows passes](reading-truncated-trace.md)
- [`lumen explain` did not name a machine that cannot fetch the plan](reading-unheard-dependency.md)
- [Instances of a machine that never booted counted as startable](reading-machine-cut-before-boot.md)
- [The report and the status gave different serving times beside a dead machine](reading-serving-time-beside-dead-machine.md)
- [A pod that joined a grant kept the probe of another revision](gated-40-joined-pod-keeps-probe.md)
- [A unit that was probed through another unit never became ready](gated-41-probe-through-proxy.md)
- [The import refused an order between units on different machines](connectors-40-order-across-machines.md)
- [The approval of a small hold reset the removal window](connectors-41-approval-resets-window.md)
- [A handover killed the daemon of an external instance](agent-37-handover-kills-external-daemon.md)
- [A stop after a preemption sent no SIGTERM](agent-38-stop-after-preemption.md)
- [A dependency was left out for the power of its blocked dependent](scheduler-47-no-preemption-in-a-shortage.md)
- [The reserve of a stopped service kept its dependency down](scheduler-50-stop-reserve-keeps-dependency-down.md)
- [Members that ignored a stop no longer counted toward their quorum](scheduler-51-unstoppable-members-block-quorum.md)
- [A `start_together: all` group started as a quorum although an order held it whole](seed-group-split-needlessly.md)
- [A dependency whose machine was silent stayed left out for its blocked dependent](seed-silent-dependency-left-out.md)
- [The child of a hidden daemon got only SIGKILL](agent-81-child-of-hidden-daemon.md)
- [A daemon without a marker or a record ran twice](earlier-1.8-erased-marker.md)
- [An external unit that no command named stopped before its dependents](reading-unnamed-external-unit.md)
- [A slow execve completed while the agent was paused and its state holder was dead](reading-execve-outlasts-pause-without-holder.md)
- [A move started in the directory of a reused row](plans-74-move-into-directory-of-reused-row.md)
- [A move after a rollback started in an empty directory](plans-73-move-after-rollback.md)
- [A stop did not wait for a removed service](plans-33-removed-service-in-stop-order.md)
- [A newly provisioned machine trusted a plan that contradicted the lost ones](reading-provisioned-after-lost-plans.md)
- [A move left a dependent without its local dependency](plans-60-move-removes-local-dependency.md)
- [A stopped replacement kept its spare slot after a move](plans-61-move-leaves-held-replacement.md)
- [`unready_timeout` ended an instance that could not start again](plans-62-unready-timeout-of-refused-service.md)
- [The SRV target of a replacement on a removed machine did not resolve](plans-63-replacement-on-removed-machine.md)
- [The first annotated pod of a rollout set the probe of its siblings](connectors-42-annotated-pod-sets-probe-of-siblings.md)
- [One pod that disagreed with the base file stopped the sync](connectors-43-one-host-port-fails-sync.md)
- [A node with the address of a dead one stopped the sync](connectors-50-reused-node-address-fails-sync.md)
- [A pod with several host ports was listed at a port that it lacked](reading-pod-with-several-host-ports.md)
- [A new StatefulSet or DaemonSet took the service of a Deployment](reading-new-controller-takes-service.md)
- [A soft edge passed to the namespace default while its target had no pod](reading-soft-edge-changes-namespace.md)
- [A former caller closed the grant of a daemon, which then ran twice](gated-97-former-caller-closes-daemon-grant.md)
- [A pod that was replaced during a recovery kept its instance](gated-98-replaced-pod-stalls-recovery.md)
- [A pod that was granted with an outdated probe was never ready](gated-99-unknown-revision-never-ready.md)
- [A boot during a restart of the ledger ended controls](ledger-87-boot-before-the-survivors.md)
- [`recover` took intact logs for damaged when `$TMPDIR` was full](repair-30-recover-without-temporary-space.md)
- [An installed `ca.pem` was never corrected](repair-31-installed-roots-are-not-corrected.md)
- [A power cut after `rotate-ca finish` restored the retired CA](repair-32-power-cut-restores-the-retired-ca.md)
- [`recover` refused the present CA in a dark region](repair-33-recover-refuses-the-present-ca.md)
- [An unquoted `1,200.00` was read as 1](connectors-34-two-misread-csv-files.md)
- [An unquoted `1,200 W` was read as 1](connectors-35-split-number-with-unit.md)
- [`1.200` beside `950,5` was read as 1.2](connectors-35-mixed-decimal-marks.md)
- [A CSV file that was cut inside its last row was accepted](connectors-35-truncated-last-row.md)
- [`probe: {http: }` became a TCP probe](connectors-35-probe-kind-without-value.md)
- [A CSV title line was refused as a data row](connectors-100-title-line-refused.md)
- [Unambiguous manifests of `fef1084` were refused](connectors-100-release-manifests-refused.md)
- [A cut before the last comma of a CSV row was accepted](connectors-100-cut-before-last-comma.md)
- [An upgrade left the former sync and state holder running](connectors-101-upgrade-leaves-former-processes.md)
- [The readiness probe of a sidecar was dropped without a note](connectors-102-sidecar-probe.md)
- [A return with another port lost the data directory](plans-64-return-with-other-port.md)
- [`recover` took a damaged write-ahead log for a complete one](repair-34-recover-misses-damaged-write-ahead-log.md)
- [A starting instance lost its probe to a new plan](agent-39-starting-instance-loses-its-probe.md)
- [STOPPING=1 ended the probes after a withdrawn stop](agent-40-withdrawn-stop-ends-probes.md)
- [A new Deployment took the service of a StatefulSet](connectors-45-former-controller-takes-service.md)
- [A rollback to a version from before the upgrade dropped the probe's port](repair-35-rollback-drops-probe-port.md)
- [An apply changed the time of a finished recovery](reports-36-later-apply-changes-recovery-time.md)
- [A request limit was reported as a missing leader](reports-request-limit-as-no-leader.md)
- [A move back got the directory in which a sibling had run](plans-65-move-into-a-shared-directory.md)
- [A move back at the first port got a sibling's data](plans-94-return-to-first-port.md)
- [After the upgrade, a move back with another port got an empty directory](plans-93-return-with-other-port-after-upgrade.md)
- [A move back with another port restored an earlier stop](plans-95-move-back-restores-a-stop.md)
- [After a rollback, a move back got an empty directory](plans-96-rollback-forgets-directory-of-move-origin.md)
- [A renamed data directory blocked a launch after `recover`](repair-38-renamed-directory-blocks-a-launch.md)
- [A member was granted alone while the others had not yet reported their stop](scheduler-53-late-stop-report-splits-a-quorum.md)
- [A replaced instance kept its reservation after a change to `replace: never`](seed-replaced-instance-keeps-its-reservation.md)
- [An emulated preparation lost its timeout](seed-emulated-preparation-loses-its-timeout.md)
- [The checker reported a lost record for a new oneshot](seeds-oneshot-declared-again.md)
- [A plan change during a warmup ended the reserve of a stopped instance](scheduler-52-warmup-ends-a-stop-reserve.md)
- [Suspensions of healthy machines sustained the overload that caused them](drill-suspensions-sustain-an-overload.md)
- [After a move, `lumen status` suggested the start of a service that no stop held](reading-start-suggested-after-move.md)
- [A renamed machine started an instance in an empty directory](repair-97-renamed-machine-loses-directory.md)
- [A port change undid a move](plans-92-port-change-of-moved-instance.md)
- [A postponed suspension skipped the recheck](agent-92-postponed-suspension-skips-recheck.md)
- [Resumed probes were skipped by a recheck](agent-93-resumed-probes-skip-recheck.md)
- [A group reserved the power of its soft dependency](scheduler-92-whole-group-precedes-soft-dependency.md)
- [A preparation or a starting replacement ended the reserve of a stopped instance](scheduler-93-temporary-draw-ends-stop-reserve.md)
- [Two fault tests could inject their fault too late](test-fault-follows-readiness.md)
- [A short suspension ended the reserve of a stopped instance](scheduler-101-suspension-ends-stop-reserve.md)
- [A launch that Lumen itself had killed counted as a failed attempt](test-kill-at-the-end-of-an-execve.md)
- [Concurrent drills failed tests that had no fault](test-drills-saturate-the-host.md)
- [The limit of the search for an order kept everything from starting](seed-search-limit-refuses-a-group.md)
- [A refused instance hid the sibling that had to start first](seed-refusal-hides-a-sibling.md)
- [A rollback across a port change and a move ran an instance twice](plans-106-rollback-across-port-change-and-move.md)
- [A port change undid a move to a sibling's machine](plans-101-port-change-after-chained-moves.md)
- [A service that shrank to one new machine started beside its old processes](plans-102-shrink-to-one-new-machine.md)
- [The rename of a machine started its retired instance](repair-104-rename-ends-downtime-hold.md)
- [A service that was declared again waited for its unlisted replacement](plans-103-redeclared-service-waits-for-replacement.md)
- [A renamed machine gave an instance an empty directory, or a sibling's](repair-105-renamed-machine-gives-wrong-directory.md)
- [A command ran without its dependency after the slow end of its execve](agent-112-end-of-execve-outlasts-dependency.md)
- [An agent's crash at the end of an execve used an attempt](agent-113-adopted-execve-uses-an-attempt.md)
- [A reserve on a fenced machine ended that of another stopped instance](scheduler-114-reserve-on-fenced-machine-ends-another.md)
- [A service was left out beside a group, although an order fit](scheduler-100-group-surge-leaves-out-service.md)
- [An ended stop reserve returned and cancelled another](scheduler-115-ended-reserve-returns.md)
- [A stopped instance that had not run since the outage kept priority 0 from starting](scheduler-stop-keeps-power-of-earlier-boot.md)
- [A plan change left out an instance that had just exited](scheduler-new-set-forgets-exited-instance.md)
- [A release or a lowered `min_ready` during a plan change had no effect](scheduler-new-scheduler-misses-controls.md)
- [Restarts of small services kept a late agent from launching a bulk grant](agent-urgent-launches-starve-bulk.md)
- [A rollback did not end the stop that it required](plans-110-rollback-across-port-change-keeps-stop.md)
- [A static pod without a host port lost its probe](connectors-110-static-pod-loses-its-probe.md)
- [An entry of the base file lost the probe of its own pod](connectors-111-override-loses-its-probe.md)
- [A static pod whose port change was set aside got a TCP probe](connectors-112-set-aside-pod-loses-its-probe.md)
- [A probe of the base file got the container port of another mapping](connectors-113-probe-of-another-mapping.md)
- [A recovery from a backup started a moved instance a second time](repair-107-recover-undoes-a-move.md)
- [A renamed machine refused a launch beside a sibling's directory](repair-111-renamed-machine-refuses-a-launch.md)
- [A new machine name, address and port gave an instance an empty directory](test-undeclared-rename-starts-empty.md)
- [A recovered plan without UIDs gave an instance another's directory](test-recovered-plan-without-uids-gives-another-directory.md)
- [A rollback across the upgrade lost an instance's directory](repair-122-rollback-across-the-upgrade.md)
- [A machine that missed the upgrade gave a new instance its sibling's data](repair-122-absent-machine-gives-sibling-data.md)
- [An instance that was declared again got an empty or an older directory](test-forgotten-instance-misses-its-directory.md)
- [A rename passed a hold to the siblings without a port](repair-112-renamed-machine-holds-healthy-sibling.md)
- [A reset connection hid the refusal of a certificate](test-reset-hides-a-refused-certificate.md)
- [A test ran `lumen doctor` before the agents had the new plan](test-doctor-precedes-the-plan.md)
- [A daemon that was killed in its execve counted as ready](agent-120-killed-execve-counts-as-ready.md)
- [An agent's stop at the end of an execve used an attempt](agent-121-stopped-agent-forgets-killed-execve.md)
- [A few late agents stopped all grants and lookups](field-01-late-agents-stop-the-region.md)
- [A late agent killed programs that had been running for seconds](field-02-running-program-killed.md)
- [A command ran again if the state holder died just after its success](success-lost-after-the-holders-answer.md)
- [A command's success was lost with a dying state holder](test-success-lost-with-dying-holder.md)
- [No limit covered caches that refill after they are ready](field-08-cache-refill.md)
- [`unready_timeout` restarted all instances of an overloaded service within a second](field-10-probe-restart-storm.md)
- [A crash loop starved the retries of another service on its machine](seed-parked-retry-loses-turn.md)
- [Probes used up a machine's source ports](field-11-probe-sockets.md)
- [A starved agent withdrew healthy instances](agent-130-starved-agent-withdraws-instance.md)
- [A recheck withdrew a healthy instance for its `success_duration`](agent-131-recheck-restarts-success-duration.md)
- [A cut-off leader suspended healthy machines if others had just died](record-94-deaths-beside-a-cut-off-leader.md)
- [A pause that suspended nothing withdrew an instance with a slow probe](agent-101-pause-withdraws-slow-probe.md)
- [A test cut the power before a log line that it counted](test-power-cut-precedes-a-log-line.md)
- [A caller waited on an added instance beside a free declared one](seed-caller-waits-on-an-added-instance.md)
- [An added instance that the plan declared blocked its whole service](seed-declared-added-instance-blocks-its-service.md)
- [A prepared scheduler kept the power of a removed instance that had exited](seed-prepared-scheduler-misses-an-exit.md)
- [The choice of machines for replacements grew faster than the region](field-03-replacement-search.md)
- [A soft edge was waived just before its target was granted](field-04-early-soft-waiver.md)
- [An undeclared edge that closed a cycle stalled the recovery](field-05-undeclared-cycle.md)
- [A rollback after `lumen recover` crashed the leader](property-rollback-panics-after-recover.md)
- [An instance started in an empty directory beside its data](reading-empty-directory-beside-data.md)
- [A lost move went unnoticed if no agent answered `lumen recover`](repair-107-lost-move-without-an-answer.md)
- [Repeating a lost manifest stopped the instance that it had moved](repair-126-repeated-manifest-inherits-a-stop.md)
- [Ordinary scaling left instances that a cold start refused to launch](repair-125-ordinary-histories-need-a-decision.md)
- [`lumen doctor` missed a refused launch under a plan without UIDs](repair-125-doctor-misses-a-refused-launch.md)
- [The wait for half of the machines could begin again, or end early](reading-wait-for-half-of-the-machines.md)
- [A dependency that collapsed under its clients stopped the recovery](field-06-collapsing-dependency.md)
- [A sync kept the `idle_watts` of deleted nodes](connectors-114-idle-watts-of-deleted-nodes.md)
- [A machine that died in a warmup held `max_dependent_load` permanently](field-32-machine-dies-in-a-warmup.md)
- [A replacement was placed in a full domain below one with machines](reading-replacement-in-a-full-subdomain.md)
- [Each wave of starts restored the trust in contradicted durations](reading-new-starts-restore-trust-in-records.md)
- [An ended stop of the region let a second outage end a later stop](reading-ended-region-stop-ends-later-stop.md)
- [A recovered standby outlasted a later grant that had ended, or was a replacement](reading-standby-outlasts-ended-later-grant.md)
- [A slow bystander behind a DNS forwarder got an observed edge](field-40-bystander-behind-a-forwarder.md)
- [A preempted start whose shell had exited never ended](reading-preempted-wrapper-holds-grant.md)
- [A caller that had ended took the instance of a live one](gated-141-ended-successor.md)
- [An advisory preemption outlasted a pause](reading-advisory-preemption-after-pause.md)
- [The leader kept comparing plans that it cannot compare](reading-incomparable-lost-plan.md)
- [An advisory preemption outlasted a handover](reading-advisory-preemption-after-handover.md)
- [A lookup was attributed to the wrong instance](reading-lookup-of-the-wrong-instance.md)
- [An adopted pod got no instance of its own service](reading-adopted-pod-has-another-kind.md)
- [A base file's probe of a revision used the host port](reading-revision-probe-at-host-port.md)
- [A task whose first thread had exited counted as ended](gated-140-task-without-first-thread.md)
- [A group with one retry left got no excused attempts](random-group-gets-no-excused-attempts.md)
- [The success of an excused attempt did not excuse the siblings](random-success-excuses-no-sibling.md)
- [The success of a sibling shortened backoffs under a true manifest](property-sibling-success-shortens-backoffs.md)
- [One crash after a needless lookup held a service for minutes](random-crash-after-a-needless-lookup.md)
- [A start of priority 0 was restarted just before it was ready](random-urgent-restart-of-a-resumed-start.md)
- [Repeated short collapses got no window](random-repeated-short-collapses.md)
- [A run ended as a stall after a straggler had yielded four times](property-preempted-straggler-is-no-progress.md)
