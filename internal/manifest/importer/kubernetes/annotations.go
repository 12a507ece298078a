package kubernetes

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const annotationPrefix = "lumen.example/"

// annotations are those of a pod that describe its service. The others are not kept in memory.
type annotations struct {
	Service, DependsOn, SoftDependsOn, StartWatts, RunWatts, StartEstimate, Priority string
	// unknownKey is the first key with annotationPrefix that has no meaning.
	unknownKey string
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *annotations) UnmarshalJSON(encoded []byte) error {
	if !bytes.Contains(bytes.ToLower(encoded), []byte(strings.TrimSuffix(annotationPrefix, "/"))) {
		return nil
	}
	var values map[string]json.RawMessage
	err := json.Unmarshal(encoded, &values)
	fields := map[string]*string{
		"service": &a.Service, "depends-on": &a.DependsOn, "soft-depends-on": &a.SoftDependsOn, "start-watts": &a.StartWatts,
		"run-watts": &a.RunWatts, "start-estimate": &a.StartEstimate, "priority": &a.Priority,
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		switch name, hasPrefix := strings.CutPrefix(strings.ToLower(key), annotationPrefix); {
		case !hasPrefix:
		case fields[name] == nil:
			a.unknownKey = cmp.Or(a.unknownKey, key)
		default:
			err = cmp.Or(err, json.Unmarshal(values[key], fields[name]))
		}
	}
	return err
}

func splitNames(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

// parseAnnotations sets the fields of service that declared has. An invalid one gets its value from fallback.
func parseAnnotations(service *manifest.ImportedService, declared annotations, fallback manifest.Policy, errors *input.ErrorList) {
	newValue := func(key, text string) input.Value {
		return input.NewTextValue(service.Position, annotationPrefix+key, text, errors)
	}
	if value := newValue("start-estimate", declared.StartEstimate); value.IsSet() {
		service.StartEstimate = value.ParseDuration(fallback.StartEstimate)
	}
	if value := newValue("priority", declared.Priority); value.IsSet() {
		service.Priority = value.ParseInteger(0, manifest.LowestPriority, fallback.Priority)
	}
	if value := newValue("run-watts", declared.RunWatts); value.IsSet() {
		service.RunWatts = value.ParseWatts(fallback.RunWatts)
		service.StartWatts = max(service.StartWatts, service.RunWatts)
	}
	if value := newValue("start-watts", declared.StartWatts); value.IsSet() {
		service.StartWatts = value.ParseWatts(max(fallback.StartWatts, service.RunWatts))
		if service.StartWatts < service.RunWatts {
			value.Reportf("lumen.example/start-watts %s is below lumen.example/run-watts %s", service.StartWatts, service.RunWatts)
			service.StartWatts = max(fallback.StartWatts, service.RunWatts)
		}
	}
}
