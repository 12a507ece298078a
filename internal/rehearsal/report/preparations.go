package report

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// preparationRow is the latest preparation of an instance.
type preparationRow struct {
	startTime, duration time.Duration
	isLive, hasEnded    bool
}

// observePreparation reports whether the event starts or ends a preparation, and is no repeat.
func (t *processTable) observePreparation(event *history.Event) bool {
	if !event.Kind.IsPreparation() {
		return false
	}
	id := t.locateInstance(event)
	row := t.preparations[id]
	if row.isLive == (event.Kind == history.PreparationStart) {
		return false
	}
	if row.isLive {
		t.preparations[id] = preparationRow{duration: t.now - row.startTime, hasEnded: true}
	} else {
		t.preparations[id] = preparationRow{startTime: t.now, isLive: true}
	}
	return true
}

// showPreparations emits the preparations that the present entry has closed, or with isOpen those that it has granted.
func (t *translator) showPreparations(isOpen bool) {
	for i, recorded := range t.entry.PreparedInstances {
		id, generation := region.InstanceID(recorded), region.Generation(t.entry.PreparationGenerations[i])
		if !t.isInstanceKept(id) {
			continue
		}
		placement := t.plan.Instances[id]
		machine := &t.machines[placement.Machine]
		switch {
		case !isOpen && generation == 0:
			t.endPreparation(id)
		// The inventory of a registration can also open one.
		case isOpen && generation != 0 && machine.isShown && machine.registration != t.entry.Index && !placement.IsRemoved:
			t.instances.Get(id).preparationGeneration = generation
			t.emitInstanceEvent(id, history.PreparationStart, generation, "")
		}
	}
}

func (t *translator) endPreparation(id region.InstanceID) {
	if generation := t.instances.Get(id).preparationGeneration; generation != 0 {
		t.instances.Get(id).preparationGeneration = 0
		t.emitInstanceEvent(id, history.PreparationExit, generation, "")
	}
}
