package readyset

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/region"
)

// GetMinReady returns the declared min_ready of service, or the value to which an operator has lowered it.
func (s *Set) GetMinReady(service region.ServiceID) int {
	return cmp.Or(int(s.services[service].loweredMinReady), s.plan.Services[service].MinReady)
}

// SetLoweredMinReady lowers the min_ready of service. A count of 0 restores the declared one.
func (s *Set) SetLoweredMinReady(service region.ServiceID, count int) {
	s.services[service].loweredMinReady = uint32(count)
}

// GetMinReady is Set.GetMinReady as of the view's index. It is the declared value for a service that the view does not hold.
func (v *View) GetMinReady(service region.ServiceID) int {
	if position, isHeld := v.findPosition(service); isHeld && v.services[position].loweredMinReady > 0 {
		return int(v.services[position].loweredMinReady)
	}
	return v.plan.Services[service].MinReady
}

// MirrorMinReady follows Mirror, and takes the min_ready of a service from set.
func (v *View) MirrorMinReady(set *Set, service region.ServiceID) {
	if state, count := &v.services[service], set.services[service].loweredMinReady; state.loweredMinReady != count {
		state.loweredMinReady, v.changeIndexes[service] = count, v.index
	}
}

func (d *Delta) hasAllMinReadies() bool {
	count := 0
	for _, flags := range d.Flags {
		if flags&flagMinReady != 0 {
			count++
		}
	}
	return count <= len(d.MinReadies)
}
