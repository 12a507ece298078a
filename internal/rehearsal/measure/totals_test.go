package measure

import (
	"reflect"
	"testing"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestTotalsCountEachProcessOnce(t *testing.T) {
	declared, actual := historytest.LoadRegion(t, "{name: db, machines: [m1]}, {name: app, machines: [m2]}", "")
	tracker := NewTracker(topology.New(declared), actual, 0, 1)
	for _, event := range historytest.ParseEvents(t, declared, `
		1 start+ready db/0; 1 start app/0; 2 stop app/0 preempt; 3 stop app/0 preempt; 4 exit app/0; 5 stop app/0 preempt
		6 start+ready app/0 generation=2; 7 collapse db; 8 recover db; 9 stop app/0 shed generation=2; 10 collapse db; 11 thermal_trip right`) {
		tracker.Observe(&event)
	}
	expected := Totals{[]BreakerTrip{{"right", 11}}, []Collapse{{"db", 7, new(8.0)}, {"db", 10, nil}}, []Window{}, 3, 1, 1}
	if measures := tracker.Finish(historytest.ToInstant(12)); !reflect.DeepEqual(measures.Totals, expected) || measures.ServingSeconds != nil || measures.ServicesUnserved != 1 {
		t.Errorf("measures = %+v, expected %+v and db unserved", measures, expected)
	}
}
