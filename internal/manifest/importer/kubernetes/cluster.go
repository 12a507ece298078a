package kubernetes

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Cluster holds the items of a Kubernetes cluster. Its import does not depend on the order in which they arrived.
// It is not safe for concurrent use.
type Cluster struct {
	// hasAllNamespaces is false if only the pods in the namespaces of values count.
	hasAllNamespaces bool
	values           map[Kind]map[itemID]any // of all kinds but pods
	isSelected       map[namespaceName]bool
	podSets          map[workloadKey]*podSet
	pods             map[itemID]pod
	// formerServices has, by serviceKey, the services without a placed pod that still have a pod or a dependent.
	formerServices map[serviceKey]formerService
	// skippedWorkloads are those of the pending and terminating pods of a file.
	skippedWorkloads []serviceKey
}

// NewCluster returns an empty cluster. It imports only the pods of the namespaces that it is given.
func NewCluster() *Cluster {
	return &Cluster{
		values:     map[Kind]map[itemID]any{KindNamespace: {}, KindNode: {}, KindVolume: {}},
		isSelected: map[namespaceName]bool{}, podSets: map[workloadKey]*podSet{}, pods: map[itemID]pod{},
		formerServices: map[serviceKey]formerService{},
	}
}

// PutItem adds or replaces an item, and reports whether the import may have changed.
func (c *Cluster) PutItem(kind Kind, item Item) (isChanged bool) {
	if kind == KindPod {
		return c.putPod(item)
	}
	former := c.values[kind][item.id]
	if name, isNamespace := former.(namespaceName); isNamespace {
		delete(c.isSelected, name)
	}
	if name, isNamespace := item.value.(namespaceName); isNamespace {
		c.isSelected[name] = true
	}
	c.values[kind][item.id] = item.value
	if item.value == nil {
		delete(c.values[kind], item.id)
	}
	return former != item.value
}

// DeleteItem is PutItem for an object that no longer exists.
func (c *Cluster) DeleteItem(kind Kind, item Item) (isChanged bool) {
	return c.PutItem(kind, Item{id: item.id})
}

// ReplaceItems makes items the only ones of their kind, and returns the number of changes.
func (c *Cluster) ReplaceItems(kind Kind, items []Item) (changeCount int) {
	isListed := make(map[itemID]bool, len(items))
	for _, item := range items {
		isListed[item.id] = true
	}
	storedIDs := maps.Keys(c.values[kind])
	if kind == KindPod {
		storedIDs = maps.Keys(c.pods)
	}
	for id := range storedIDs {
		if !isListed[id] {
			items = append(items, Item{id: id})
		}
	}
	for _, item := range items {
		if c.PutItem(kind, item) {
			changeCount++
		}
	}
	return changeCount
}

func (c *Cluster) putPod(item Item) (isChanged bool) {
	former, existed := c.pods[item.id]
	added, exists := item.value.(pod)
	if former == added {
		return false
	}
	if exists {
		c.pods[item.id] = added
		isChanged = c.countPod(added, +1)
	} else {
		delete(c.pods, item.id)
	}
	if existed {
		isChanged = c.countPod(former, -1) || isChanged
	}
	return isChanged
}

func (c *Cluster) countPod(member pod, sign int) (isImported bool) {
	set := c.getPodSet(member)
	set.count, set.summary = set.count+sign, nil
	set.changes[member] += sign
	if set.changes[member] == 0 {
		delete(set.changes, member)
	}
	if set.count == 0 {
		delete(c.podSets, set.workloadKey)
	}
	return c.isImported(set)
}

func (c *Cluster) getPodSet(member pod) *podSet {
	key := member.template.Value().workloadKey
	if c.podSets[key] == nil {
		c.podSets[key] = &podSet{workloadKey: key, changes: map[pod]int{}}
	}
	return c.podSets[key]
}

func (c *Cluster) isImported(set *podSet) bool {
	return c.hasAllNamespaces || c.isSelected[namespaceName(set.namespace)]
}

// Import returns a gated service for each workload. previous is as in manifest.Import. Only without it can Import fail.
func (c *Cluster) Import(previous *manifest.Manifest) (*manifest.Import, error) {
	imported := &manifest.Import{Previous: previous}
	workloads := resolveNamesakes(imported, c.listWorkloads(imported))
	if previous != nil {
		workloads = c.keepUnplacedWorkloads(imported, setAsideNamesakes(imported, workloads))
	} else {
		imported.Validate = func(merged *manifest.Manifest) error { return checkNamesakes(workloads, merged) }
	}
	names := serviceNames{}
	for _, key := range c.skippedWorkloads {
		names[key] = ""
	}
	for _, set := range c.podSets {
		if c.isImported(set) {
			names[set.getServiceKey()] = ""
		}
	}
	for _, found := range workloads {
		key := newServiceKey(found.serviceName)
		names[key] = cmp.Or(names[key], found.serviceName)
		names[serviceKey(found.serviceName)] = found.serviceName
		if found.namespace == defaultNamespace && found.kind != annotatedKind {
			names[serviceKey(found.serviceName+defaultSuffix)] = found.serviceName
		}
	}
	var annotationErrors input.ErrorList
	for _, found := range workloads {
		addGatedService(imported, found, names, &annotationErrors)
		if previous != nil {
			for _, invalid := range annotationErrors.Errors {
				imported.SetAsidef(invalid.Position, "%s; the former value or the default applies", invalid.Message)
			}
			annotationErrors = input.ErrorList{}
		}
	}
	return imported, annotationErrors.Err()
}

// listWorkloads also adds the nodes to imported.
func (c *Cluster) listWorkloads(imported *manifest.Import) (workloads []*workload) {
	imported.Machines = listValues[manifest.ImportedMachine](c.values[KindNode])
	slices.SortFunc(imported.Machines, func(a, b manifest.ImportedMachine) int { return strings.Compare(a.Name, b.Name) })
	for _, set := range c.podSets {
		if c.isImported(set) {
			workloads = append(workloads, new(*set.getSummary()))
		}
	}
	workloads = nameWorkloads(imported, workloads)
	restrictByClaims(imported, workloads, listValues[volume](c.values[KindVolume]))
	return workloads
}

func listValues[Value any](values map[itemID]any) (listed []Value) {
	for _, stored := range values {
		if value, isValue := stored.(Value); isValue {
			listed = append(listed, value)
		}
	}
	return listed
}
