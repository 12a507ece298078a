package plan

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

const secret = "secret-value"

// compileSample returns a plan with every table and every policy field in use.
func compileSample() *Plan {
	policy := manifest.Policy{
		Type: manifest.TypeExternal, MinReady: 2, Priority: 3, StartWatts: 5, RunWatts: 4, Warmup: 6, StartEstimate: 7,
		StartTimeout: 8, StopTimeout: 9, SoftTimeout: 10, UnreadyTimeout: 15, MaxAttempts: 11, MaxStarts: 12, MaxDependentStarts: 13, MaxDependentLoad: 16,
		StartTogether: manifest.TogetherQuorum,
	}
	instances := []manifest.Instance{{Port: 65535}, {Port: 1}}
	launch := manifest.Launch{Command: []string{secret}, Env: map[string]string{"KEY": secret}}
	return Compile(&manifest.Manifest{
		Region:   "sample",
		Domains:  []manifest.Domain{{Name: "rack", Parent: 1, Budget: 10}, {Name: "site", Parent: region.NoDomain, Budget: 20}},
		Machines: []manifest.Machine{{Name: "m1", Address: netip.MustParseAddr("::1"), IdleWatts: 3, MaxStarts: 2}},
		Services: []manifest.Service{
			{Name: "a", Policy: policy, Launch: launch, Instances: instances, DependsOn: []manifest.Dependency{{Service: 1}, {Service: 1, MachineScope: true}}},
			{Name: "b", Policy: policy, Instances: instances, DependsOn: []manifest.Dependency{{Service: 0, Soft: true}, {Service: 2, Soft: true}}},
			{Name: "c", Policy: policy, DependsOn: []manifest.Dependency{{Service: 2}}},
		},
	})
}

func checkRoundTrip(t rapid.TB, expected *Plan) {
	actual, err := Decode(expected.Encode())
	if err != nil || !reflect.DeepEqual(expected, actual) {
		t.Fatalf("Decode(Encode()) = %+v, %v; expected %+v", actual, err, expected)
	}
}

func marshalBody(t testing.TB, message *lumenpb.EncodedPlan) []byte {
	body, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return body
}

func checkMachinePlan(t *rapid.T, encoded []byte) *Plan {
	expected, err := Decode(encoded)
	actual, machineErr := DecodeForMachine(encoded, 0)
	if err != nil || machineErr != nil {
		t.Fatalf("Decode() = %v, DecodeForMachine() = %v", err, machineErr)
	}
	if actual.CountInstances() != len(expected.Instances) || !reflect.DeepEqual(actual.relayGroups, expected.relayGroups) ||
		!slices.Equal(actual.Machines[0].Instances, expected.Machines[0].Instances) {
		t.Fatalf("DecodeForMachine() = %+v, expected the equivalent of %+v", actual, expected)
	}
	for i, instance := range expected.Instances {
		id := region.InstanceID(i)
		if actual.GetInstance(id) != instance || actual.GetPlacement(id) != expected.GetPlacement(id) ||
			actual.GetInstanceID(instance.Service, instance.Index) != id || actual.GetInstanceIndex(instance.Service, id) != instance.Index ||
			actual.CountServiceInstances(instance.Service) != len(expected.GetService(id).Instances) {
			t.Fatalf("an accessor of instance %d disagrees with %+v", id, instance)
		}
		listEdges := func(p *Plan) []Edge {
			return column.Map(p.Services[instance.Service].Dependencies, func(id EdgeID) Edge { return p.Edges[id] })
		}
		if instance.Machine == 0 && !slices.Equal(listEdges(actual), listEdges(expected)) {
			t.Fatalf("instance %d has edges %v, expected %v", id, listEdges(actual), listEdges(expected))
		}
	}
	return actual
}

func TestDecodeForMachineAgreesWithDecode(t *testing.T) {
	placements := rapid.Custom(func(t *rapid.T) manifest.Instance {
		return manifest.Instance{
			Machine: region.MachineID(rapid.IntRange(0, 2).Draw(t, "machine")), Port: rapid.SampledFrom([]uint16{0, RelayPort, 65535}).Draw(t, "port"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		declared := &manifest.Manifest{Domains: []manifest.Domain{{Parent: region.NoDomain}}, Machines: make([]manifest.Machine, 3)}
		for _, name := range []string{"a", "b", "c", "d"} {
			instances := rapid.SliceOf(placements).Draw(t, "placements")
			declared.Services = append(declared.Services, manifest.Service{Name: name, Policy: manifest.Policy{MinReady: 1}, Instances: instances})
		}
		for id := range declared.Services {
			for target := range region.ServiceID(id) {
				declared.Services[id].DependsOn = append(declared.Services[id].DependsOn, manifest.Dependency{Service: target})
			}
		}
		compiled := Compile(declared)
		if checkMachinePlan(t, compiled.Encode()).Instances != nil {
			t.Fatal("DecodeForMachine() of a compiled plan is not compact")
		}
		compiled.Instances = rapid.Permutation(compiled.Instances).Draw(t, "instances")
		checkMachinePlan(t, compiled.Encode())
	})
}

func TestDecodeRestoresEncodedPlan(t *testing.T) {
	checkRoundTrip(t, compileSample())
	checkRoundTrip(t, Compile(&manifest.Manifest{}))
	rapid.Check(t, func(t *rapid.T) {
		compiled := Compile(drawCyclicManifest(t))
		checkRoundTrip(t, compiled)
		// The format also holds instance IDs that are not contiguous within a service.
		compiled.Instances = rapid.Permutation(compiled.Instances).Draw(t, "instances")
		if decoded, err := Decode(compiled.Encode()); err != nil || !slices.Equal(decoded.Instances, compiled.Instances) {
			t.Fatalf("Decode() = %+v, %v; expected instances %v", decoded, err, compiled.Instances)
		}
	})
}

func TestEncodeOmitsLaunchFields(t *testing.T) {
	message, err := decodeMessage(compileSample().Encode())
	body := marshalBody(t, message)
	if err != nil || !bytes.Contains(body, []byte("sample")) || bytes.Contains(body, []byte(secret)) {
		t.Fatalf("body = %q, %v; expected the region name and no launch field", body, err)
	}
}

// compileScatteredSample returns a plan that is stored with packed columns.
func compileScatteredSample() *Plan {
	p := compileSample()
	slices.Reverse(p.Instances)
	return p
}

func TestDecodeDetectsTruncationAndBitFlips(t *testing.T) {
	checkDamageIsDetected(t, compileSample().Encode())
	scattered := compileScatteredSample().Encode()
	if !bytes.Contains(scattered, []byte(columnsMagic)) {
		t.Fatal("the scattered plan has no packed columns")
	}
	checkDamageIsDetected(t, scattered)
}

func checkDamageIsDetected(t *testing.T, encoded []byte) {
	expected, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	for offset := range encoded {
		if _, err := Decode(encoded[:offset]); err == nil {
			t.Errorf("Decode accepted the first %d of %d bytes", offset, len(encoded))
		}
		for bit := range 8 {
			corrupt := bytes.Clone(encoded)
			corrupt[offset] ^= 1 << bit
			if actual, err := Decode(corrupt); err == nil && !reflect.DeepEqual(expected, actual) {
				t.Errorf("Decode returned another plan after a flip of bit %d of byte %d", bit, offset)
			}
		}
	}
}

func TestDecodeRejectsInconsistentMessage(t *testing.T) {
	type message = lumenpb.EncodedPlan
	for expected, corrupt := range map[string]func(*message){
		"parent 2":                 func(m *message) { m.Domains[0].Parent = 2 },
		"is on a cycle":            func(m *message) { m.Domains[1].Parent = 0 },
		"domain -1":                func(m *message) { m.Machines.Domains[0] = -1 },
		"columns of machines":      func(m *message) { m.Machines.MaxStarts = nil },
		"ParseAddr":                func(m *message) { m.Machines.Addresses.Concatenation = "xyz" },
		"bytes remain":             func(m *message) { m.ServiceNames.Lengths[2] = 9 },
		"duplicate service name":   func(m *message) { m.ServiceNames.Concatenation = "aAc" },
		"field out of range":       func(m *message) { m.Services[0].Type = 256 },
		"machine 1 ":               func(m *message) { m.Instances.MachineDeltas[0] = 1 << 1 },
		"port 65536":               func(m *message) { binary.PutVarint(m.Instances.PortDeltas, 1<<16) },
		"columns of instances":     func(m *message) { m.Instances.RunLengths[0] = 1 << 31 },
		"index 2 among 2":          func(m *message) { m.Instances.RunFirstIndexes[0] = 1 },
		"no instance with index 2": func(m *message) { m.Instances.RunServices[1] = 0 },
		"edges form a cycle":       func(m *message) { m.Edges.To[0] = 0 },
		"duplicate edge":           func(m *message) { m.Edges.MachineScope[1] = false },
		": edges[0]":               func(m *message) { m.Edges.To[0] = 2 },
		"broken_edges[0]":          func(m *message) { m.BrokenEdges.Soft[0] = false },
		"waived_edges[0]":          func(m *message) { m.WaivedEdges.To[0] = 0 },
	} {
		corrupted := compileSample().buildMessage()
		corrupt(corrupted)
		if _, err := Decode(compressBody(marshalBody(t, corrupted), nil, FormatVersion)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode() error = %v, expected one that contains %q", err, expected)
		}
	}
}

// FuzzDecode also passes its input as the decompressed body, which no mutation could reach through
// the checksum.
func FuzzDecode(f *testing.F) {
	f.Add(compileSample().Encode())
	f.Add(marshalBody(f, compileSample().buildMessage()))
	f.Add(marshalBody(f, compileScatteredSample().buildMessage()))
	decodeFullBody := func(body []byte) (*Plan, error) { return Decode(compressBody(body, nil, FormatVersion)) }
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, decode := range []func([]byte) (*Plan, error){Decode, decodeFullBody} {
			expected, err := decode(input)
			if err != nil {
				continue
			}
			if actual, err := decodeFullBody(marshalBody(t, expected.buildMessage())); err != nil || !reflect.DeepEqual(expected, actual) {
				t.Fatalf("an accepted plan re-encodes as %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}
