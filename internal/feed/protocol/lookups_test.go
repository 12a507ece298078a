package protocol

import (
	"reflect"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

func TestLookupsReachTheirOwnHeartbeats(t *testing.T) {
	expected := []Heartbeat{{}, {Lookups: []region.Lookup{{Service: 1, IsIdentified: true}, {Grant: region.Grant{Instance: 2, Generation: 3}, IsRepeated: true}}}, {}}
	actual := make([]Heartbeat, len(expected))
	if err := decodeLookups(encodeLookups(expected), actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decodeLookups() = %+v, %v; expected %+v", actual, err, expected)
	}
	if message := encodeLookups(expected[:1]); message != nil {
		t.Errorf("a heartbeat without lookups has the message %v, expected none", message)
	}
}

func TestInvalidLookupsAreRejected(t *testing.T) {
	for name, message := range map[string]*lumenpb.Lookups{
		"short column": {Positions: []uint32{0}},
		"position":     encodeLookups([]Heartbeat{{}, {Lookups: make([]region.Lookup, 1)}}),
		"count":        encodeLookups([]Heartbeat{{Lookups: make([]region.Lookup, region.MaxMachineLookups+1)}}),
	} {
		if decodeLookups(message, make([]Heartbeat, 1)) == nil {
			t.Errorf("decodeLookups() accepts an invalid %s", name)
		}
	}
}
