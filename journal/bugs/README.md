# Bugs

One file for each bug that has had a fix. The open ones are the known issues of the README.

- [Two replacements shared one data directory](agent-07-replacements-share-directory.md)
- [An adopted replacement lost its directory](agent-08-adopted-replacement-directory.md)
- [A replacement of a service with a long name could not be launched](agent-31-long-replacement-name.md)
- [The checker's rule for a displaced duplicate was too wide](earlier-6.1-wide-duplicate-rule.md)
- [An instance whose probe has its own port was never held](gated-04-probe-port-not-held.md)
- [Instances that never ran counted as a drain](gated-07-added-instances-end-hold.md)
- [A `oneshot`, a hung start and a port change escaped the hold](gated-18-other-missed-holds.md)
- [The handover started refused and blocked services](gated-19-handover-starts-refused.md)
- [A machine added while the region was armed got grants without its gate](gated-20-machine-added-while-armed.md)
- [The handover started an `after_fence` instance beside its replacement](gated-23-gate-beside-replacement.md)
- [A deleted pod became ready at another pod's address](gated-26-reused-pod-address.md)
- [A repeated call started a removed or refused service](gated-65-join-starts-removed-service.md)
- [The dashboard offered `lumen start` of a held instance without its condition](pages-06-hold-without-condition.md)
- [A machine with a reused ID never registered](plans-12-reused-machine-id.md)
- [A plan change suspended a relay group whose best candidate was down](record-10-boot-delays-in-service.md)
- [One election during the rolling upgrade ended the quorum](repair-07-election-during-upgrade.md)
- [The leader panicked after a plan change in a stalled recovery](scheduler-19-leader-panic.md)
