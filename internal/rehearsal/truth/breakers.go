package truth

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	// toleratedOverload is the share of its rating by which a draw may exceed it without heating the breaker.
	toleratedOverload = 0.02
	coolingSeconds    = 300
	// A run waits for the first awaitedTripCount trips of an overloaded breaker, and ends at maxTripCount.
	awaitedTripCount, maxTripCount = 3, 10
)

// computeTripSeconds returns how long a cold breaker bears an overload.
func computeTripSeconds(overload float64, isLeaf bool) float64 {
	if isLeaf {
		return 1020 * math.Pow(overload/0.1, -2)
	}
	return 120 * math.Pow(overload/0.05, -0.63)
}

// Breakers holds the true draw and the heat of each domain's breaker. It is not safe for concurrent use.
type Breakers struct {
	power    *scenario.Power
	declared *manifest.Manifest
	speed    clock.Speed
	now      clock.Instant

	domains        []breaker
	machines       []machineSupply
	regionCutCount int
	// deadline is at most the earliest tripTime and extraEnd.
	deadline clock.Instant
}

type machineSupply struct {
	feed region.DomainID
	idle region.Milliwatts // 0 unless it has booted
}

type breaker struct {
	scenario.Domain
	parent    region.DomainID
	isLeaf    bool
	draw      region.Milliwatts
	cutCount  int  // of the power cuts of this domain itself
	isOpen    bool // from its trip until that power cut begins
	isPowered bool
	extraEnd  clock.Instant // while isDrawingExtra
	// isDrawingExtra means that draw includes ExtraWatts.
	isDrawingExtra bool
	tripCount      int // since the last change of its rating

	heat, heatRate float64 // heat is that at heatTime, and heatRate its change in a second of scenario time
	heatTime       clock.Instant
	tripTime       clock.Instant
}

// NewBreakers returns the breakers of a region whose power returns at origin.
func NewBreakers(declared *manifest.Manifest, power *scenario.Power, origin clock.Instant, speed clock.Speed) *Breakers {
	b := &Breakers{power: power, speed: speed, now: origin, deadline: clock.Never}
	b.FollowManifest(declared)
	return b
}

// FollowManifest adds the domains and machines of a later plan version. The others keep their wiring and ratings.
func (b *Breakers) FollowManifest(declared *manifest.Manifest) {
	b.declared = declared
	for id := region.DomainID(len(b.domains)); int(id) < len(declared.Domains); id++ {
		b.domains = append(b.domains, breaker{Domain: b.power.GetDomain(id, declared), parent: declared.Domains[id].Parent, isLeaf: true, tripTime: clock.Never})
	}
	for _, domain := range b.domains {
		if domain.parent != region.NoDomain {
			b.domains[domain.parent].isLeaf = false
		}
	}
	for id := region.MachineID(len(b.machines)); int(id) < len(declared.Machines); id++ {
		b.machines = append(b.machines, machineSupply{feed: b.power.GetFeed(id, declared)})
	}
	b.updatePowered()
}

// AddDraw changes the true draw of a machine's processes. PopTrip must have returned every trip up to now.
func (b *Breakers) AddDraw(now clock.Instant, id region.MachineID, change region.Milliwatts) {
	b.now = max(b.now, now)
	b.addDomainDraw(b.machines[id].feed, change)
}

// Observe takes the boots, the power cuts and the changes of ratings. PopTrip must have returned every earlier trip.
func (b *Breakers) Observe(event *history.Event) {
	b.now = max(b.now, event.Time)
	switch event.Kind {
	case history.MachineBoot:
		b.setIdleDraw(event.Machine, b.declared.Machines[event.Machine].IdleWatts)
	case history.MachinePowerOff:
		b.setIdleDraw(event.Machine, 0)
	case history.DomainPowerOff:
		b.addCut(event.Domain, +1)
	case history.DomainPowerOn:
		b.addCut(event.Domain, -1)
	case history.RatingChanged:
		changed := &b.domains[event.Domain]
		changed.Rating, changed.tripCount = event.Budget, 0
		b.updateHeat(changed)
	}
}

func (b *Breakers) setIdleDraw(id region.MachineID, idle region.Milliwatts) {
	b.AddDraw(b.now, id, idle-b.machines[id].idle)
	b.machines[id].idle = idle
}

func (b *Breakers) addCut(id region.DomainID, change int) {
	if id == region.NoDomain {
		b.regionCutCount += change
	} else {
		b.domains[id].cutCount += change
		b.domains[id].isOpen = b.domains[id].isOpen && change < 0
	}
	b.updatePowered()
}

// updatePowered follows a cut or its end. The extra draw begins anew whenever a domain gets power.
func (b *Breakers) updatePowered() {
	for id := range region.DomainID(len(b.domains)) {
		domain, isPowered := &b.domains[id], b.regionCutCount == 0
		for above := id; above != region.NoDomain; above = b.domains[above].parent {
			isPowered = isPowered && b.domains[above].cutCount == 0 && !b.domains[above].isOpen
		}
		if isPowered == domain.isPowered {
			continue
		}
		domain.isPowered, domain.extraEnd = isPowered, clock.Never
		if isPowered && domain.ExtraDuration != scenario.Never {
			domain.extraEnd = b.now.Add(b.speed.ToClock(domain.ExtraDuration))
			b.deadline = min(b.deadline, domain.extraEnd)
		}
		b.setExtraDraw(id, isPowered && domain.ExtraDuration > 0)
		b.updateHeat(domain)
	}
}

func (b *Breakers) setExtraDraw(id region.DomainID, isDrawing bool) {
	domain := &b.domains[id]
	if isDrawing == domain.isDrawingExtra {
		return
	}
	domain.isDrawingExtra = isDrawing
	if isDrawing {
		b.addDomainDraw(id, domain.ExtraWatts)
	} else {
		b.addDomainDraw(id, -domain.ExtraWatts)
	}
}

func (b *Breakers) addDomainDraw(id region.DomainID, change region.Milliwatts) {
	for ; id != region.NoDomain; id = b.domains[id].parent {
		domain := &b.domains[id]
		domain.draw += change
		if domain.heatRate > 0 || domain.draw > domain.Rating {
			b.updateHeat(domain)
		}
	}
}

// updateHeat must follow each change that may alter the heatRate of domain.
func (b *Breakers) updateHeat(domain *breaker) {
	domain.heat = max(0, domain.heat+domain.heatRate*b.now.Sub(domain.heatTime).Seconds()*float64(b.speed))
	domain.heatTime, domain.heatRate, domain.tripTime = b.now, -1.0/coolingSeconds, clock.Never
	if overload := float64(domain.draw-domain.Rating) / float64(max(1, domain.Rating)); domain.isPowered && overload > toleratedOverload {
		domain.heatRate = 1 / computeTripSeconds(overload, domain.isLeaf)
		domain.tripTime = b.now.Add(b.speed.ToClock(time.Duration(max(0, 1-domain.heat) / domain.heatRate * float64(time.Second))))
		b.deadline = min(b.deadline, domain.tripTime)
	}
}

// GetDeadline returns a time before which PopTrip finds none, unless the draw changes.
func (b *Breakers) GetDeadline() clock.Instant { return b.deadline }

// PopTrip returns the ThermalTrip event of the next breaker that trips by now. The caller must cut its domain.
func (b *Breakers) PopTrip(now clock.Instant) (trip history.Event, exists bool) {
	for b.deadline <= now {
		var first region.DomainID
		b.deadline = clock.Never
		for id := range b.domains {
			if deadline := min(b.domains[id].tripTime, b.domains[id].extraEnd); deadline < b.deadline {
				first, b.deadline = region.DomainID(id), deadline
			}
		}
		if b.deadline > now {
			break
		}
		b.now = max(b.now, b.deadline)
		domain := &b.domains[first]
		if domain.tripTime > b.deadline {
			domain.extraEnd = clock.Never
			b.setExtraDraw(first, false)
			continue
		}
		trip = history.Event{Time: b.now, Kind: history.ThermalTrip, Domain: first, Budget: domain.Rating, Detail: fmt.Sprintf("draw of %s watts", domain.draw)}
		domain.isOpen = true
		domain.tripCount++
		b.updatePowered()
		return trip, true
	}
	return trip, false
}

// IsTripDue reports whether a run must go on, because a breaker trips unless its draw falls.
func (b *Breakers) IsTripDue() bool {
	return slices.ContainsFunc(b.domains, func(domain breaker) bool {
		return domain.tripTime != clock.Never && domain.tripCount < awaitedTripCount
	})
}

// IsTrippingRepeatedly reports whether a breaker has tripped so often that the run may never complete.
func (b *Breakers) IsTrippingRepeatedly() bool {
	return slices.ContainsFunc(b.domains, func(domain breaker) bool { return domain.tripCount >= maxTripCount })
}
