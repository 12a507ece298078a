package manifest

import (
	"net/netip"
	"slices"

	"lumen.example/lumen.git/internal/manifest/input"
)

var validNodeCounts = []int{1, 3, 5, 7}

func (l *loader) readOrchestrator(value input.Value, dependencyNames *input.NameIndex) {
	if !value.IsSet() {
		return
	}
	if record, ok := value.ParseRecord("nodes", "depends_on", "break_cycles", "replace_after", "handover_after", "fence_command"); ok {
		l.manifest.Orchestrator = Orchestrator{
			Nodes:     l.readNodes(record.Get("nodes")),
			DependsOn: l.readDependencies(record.Get("depends_on"), dependencyNames),
		}
		l.manifest.Orchestrator.BreakCycles = CycleBreaking(record.Get("break_cycles").ParseChoice(cycleBreakingNames, 0))
		l.readFenceCommand(record)
		if replaceAfter := record.Get("replace_after"); replaceAfter.IsSet() {
			l.manifest.Orchestrator.ReplaceAfter = parsePositiveDuration(replaceAfter, DefaultReplaceAfter)
		}
		if handoverAfter := record.Get("handover_after"); handoverAfter.IsSet() {
			l.manifest.Orchestrator.HandoverAfter = parsePositiveDuration(handoverAfter, 0)
		}
	}
}

func (l *loader) readNodes(list input.Value) []Node {
	if count := list.CountItems(); !slices.Contains(validNodeCounts, count) {
		list.Reportf("orchestrator has %d nodes; expected 1, 3, 5 or 7", count)
	}
	var nodes []Node
	names := input.NewNameIndex("node")
	owners := map[netip.AddrPort]string{}
	for item := range list.ParseList() {
		record, ok := item.ParseRecord("name", "address", "port", "domain")
		if !ok {
			continue
		}
		node := Node{
			Name:    names.Declare(record.Get("name")),
			Address: parseAddress(record.Require("address")),
			Port:    parsePort(record.Get("port"), DefaultNodePort),
			Domain:  l.resolveDomain(record.Get("domain")),
		}
		endpoint := netip.AddrPortFrom(node.Address, node.Port)
		if owner, found := owners[endpoint]; found && endpoint.IsValid() {
			item.Reportf("duplicate address and port %s; node %.80q already has them", endpoint, owner)
		}
		owners[endpoint] = node.Name
		nodes = append(nodes, node)
	}
	return nodes
}
