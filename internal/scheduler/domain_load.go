package scheduler

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// domainLoad sums the admissionRecords of one domain, so that a change of its capacity visits only what enters or leaves the set.
type domainLoad struct {
	plan       *plan.Plan
	priorities []int             // as in admittedSet
	capacity   region.Milliwatts // without the charges that no record covers

	// These are steady draws. Each member is in one of charged, pinned and unstarted.
	charged, pinned    region.Milliwatts
	unstarted          [noLevel]region.Milliwatts
	unconfirmedCharged region.Milliwatts                // the part of charged that a reboot would free
	undecided          region.Milliwatts                // of the instances on machines that may yet return or be lost
	requested          [priorityCount]region.Milliwatts // of the instances with classLive that are not charged, members or not

	members   [noLevel]surgeIndex
	isChanged bool // since the end of the last update
	isTight   bool // then: some order of its remaining starts did not fit

	// refreshLimits sets these.
	headroom      region.Milliwatts // beside the charges on confirmed machines
	shortPriority int               // the highest whose requested draw does not fit, or above priorityCount
}

// surgeIndex counts instances by service, and finds the largest surge among them. The zero value is empty.
type surgeIndex struct {
	counts    map[region.ServiceID]int32
	largest   region.Milliwatts
	isCurrent bool
}

// surgeFunc returns the surge that count instances of a service need at once.
type surgeFunc func(id region.ServiceID, count int32) region.Milliwatts

func (x *surgeIndex) addInstances(id region.ServiceID, change int32, getSurge surgeFunc) {
	if x.counts == nil {
		x.counts = map[region.ServiceID]int32{}
	}
	previous := x.counts[id]
	if x.counts[id] = previous + change; previous+change == 0 {
		delete(x.counts, id)
	}
	surge := getSurge(id, previous+change)
	x.isCurrent = x.isCurrent && (surge >= x.largest || getSurge(id, previous) < x.largest)
	x.largest = max(x.largest, surge)
}

func (x *surgeIndex) getLargest(getSurge surgeFunc) region.Milliwatts {
	if !x.isCurrent {
		x.largest, x.isCurrent = 0, true
		for id, count := range x.counts {
			x.largest = max(x.largest, getSurge(id, count))
		}
	}
	return x.largest
}

// getSurgeWatts returns the part of start_watts that an instance gives back.
func getSurgeWatts(service *plan.Service) region.Milliwatts {
	return service.StartWatts - service.GetSteadyWatts()
}

// getGroupSurge returns the surge of count instances of a service, of which up to groupSize start at once.
func getGroupSurge(service *plan.Service, count int32, groupSize int) region.Milliwatts {
	return getSurgeWatts(service) * region.Milliwatts(min(int(count), groupSize))
}

// getCapacity returns what the present budget of a domain leaves for instances.
func getCapacity(state *ledger.State, id region.DomainID) region.Milliwatts {
	return state.GetBudget(id) - state.GetIdleDraw(id)
}

// getReservedSurge is a surgeFunc. A surge that no longer fits beside what runs would protect nothing.
func (d *domainLoad) getReservedSurge(id region.ServiceID, count int32) region.Milliwatts {
	service := &d.plan.Services[id]
	for _, groupSize := range [...]int{service.GetGroupSize(), min(service.GetGroupSize(), service.MinReady)} {
		if surge := getGroupSurge(service, count, groupSize); surge <= d.headroom {
			return surge
		}
	}
	return 0
}

func (d *domainLoad) moveRecord(id region.ServiceID, from, to admissionRecord) {
	service := &d.plan.Services[id]
	d.addSteadyDraw(id, from, -service.GetSteadyWatts())
	d.addSteadyDraw(id, to, service.GetSteadyWatts())
	if from.level != to.level && from.level != noLevel {
		d.members[from.level].addInstances(id, -1, d.getReservedSurge)
	}
	if from.level != to.level && to.level != noLevel {
		d.members[to.level].addInstances(id, +1, d.getReservedSurge)
	}
	d.isChanged = true
}

func (d *domainLoad) addSteadyDraw(id region.ServiceID, record admissionRecord, watts region.Milliwatts) {
	switch {
	case record.isCharged:
		d.charged += watts
		if !record.isConfirmed {
			d.unconfirmedCharged += watts
		}
	case record.isPinned():
		d.pinned += watts
	case record.level != noLevel:
		d.unstarted[record.level] += watts
	}
	if record.class == classLive && !record.isCharged {
		d.requested[d.priorities[id]] += watts
	}
	if (record.class == classLive || record.isCharged) && !record.isConfirmed && !record.isLost {
		d.undecided += watts
	}
}

// refreshLimits derives what is constant during an update, since it does not depend on who is a member.
func (d *domainLoad) refreshLimits() {
	if headroom := d.capacity - d.charged + d.unconfirmedCharged; headroom != d.headroom {
		d.headroom = headroom
		for index := range d.members {
			d.members[index].isCurrent = false
		}
	}
	free := d.capacity - d.charged
	d.shortPriority = priorityCount + 1
	for priority, watts := range d.requested {
		if free -= watts; free < 0 {
			d.shortPriority = priority
			break
		}
	}
}

// getFreeWatts returns what the capacity leaves beside the charges and the members up to a level.
func (d *domainLoad) getFreeWatts(last level) region.Milliwatts {
	free := d.capacity - d.charged - d.pinned
	for _, watts := range d.unstarted[:last+1] {
		free -= watts
	}
	return free
}

// getLargestSurge covers the members up to a level.
func (d *domainLoad) getLargestSurge(last level) (largest region.Milliwatts) {
	for index := range d.members[:last+1] {
		largest = max(largest, d.members[index].getLargest(d.getReservedSurge))
	}
	return largest
}

// findLargestSurge also counts a surge that no longer fits. It covers the members of the selected services, apart from leftoverLevel.
func (d *domainLoad) findLargestSurge(isSelected func(region.ServiceID) bool) (largest region.Milliwatts) {
	for index := range d.members[:leftoverLevel] {
		for id, count := range d.members[index].counts {
			if surge := getGroupSurge(&d.plan.Services[id], count, d.plan.Services[id].GetGroupSize()); surge > largest && isSelected(id) {
				largest = surge
			}
		}
	}
	return largest
}

// getRoom returns the steady draw that a level may add.
func (d *domainLoad) getRoom(at level) region.Milliwatts {
	switch priority := at.getPriority(); {
	case priority < d.shortPriority:
		return d.getFreeWatts(at)
	case priority > d.shortPriority && d.undecided > 0: // a higher priority may need these watts together with those of a silent machine
		return -1
	default:
		return d.getFreeWatts(at) - d.getLargestSurge(at)
	}
}

// fitsInstances reports whether the invariant holds for the members of a service at a level, with addedCount more of them.
func (d *domainLoad) fitsInstances(id region.ServiceID, at level, addedCount int32) bool {
	service := &d.plan.Services[id]
	addedWatts := service.GetSteadyWatts() * region.Milliwatts(addedCount)
	switch {
	case service.StartWatts == 0:
		return true
	case service.StartWatts > d.headroom || service.GetSteadyWatts() > 0 && addedWatts > d.getRoom(at):
		return false
	default:
		return at.getPriority() < d.shortPriority || addedWatts+d.getReservedSurge(id, d.members[at].counts[id]+addedCount) <= d.getFreeWatts(at)
	}
}
