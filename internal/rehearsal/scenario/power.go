package scenario

import (
	"bufio"
	"fmt"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// TripDuration is the length of the power cut that follows the trip of a thermal breaker.
const TripDuration = 10 * time.Minute

// DeclaredWatts stands for the manifest's value, so that an empty cell follows a change of the manifest.
const DeclaredWatts region.Milliwatts = -1

// Power is the true draw and wiring. Whatever it omits is as declared.
type Power struct {
	Watts   map[region.ServiceID]Watts
	Feeds   map[region.MachineID]region.DomainID
	Domains map[region.DomainID]Domain
}

// Watts is a row of watts_file. Either may be DeclaredWatts.
type Watts struct{ Start, Run region.Milliwatts }

// Domain is a row of domains_file.
type Domain struct {
	Rating        region.Milliwatts // may be DeclaredWatts
	ExtraWatts    region.Milliwatts
	ExtraDuration time.Duration
	Meter         Meter
}

// Meter describes the readings of a domain.
type Meter struct {
	Interval, Lag, Boot time.Duration
	Bias                float64
	Fault               MeterFault
}

// MeterFault is a value of the meter_fault column.
type MeterFault uint8

// The values of the meter_fault column.
const (
	MeterWorks MeterFault = iota
	MeterSilent
	MeterFrozen
	MeterZero
	MeterKilowatts
)

// The range of meter_bias.
const minMeterBias, maxMeterBias = -1, 1

var (
	wattsColumns  = input.Columns{Required: []string{"service"}, Optional: []string{"start_watts", "run_watts"}}
	domainColumns = input.Columns{Required: []string{"domain"}, Optional: []string{
		"rating_watts", "extra_watts", "extra_seconds", "meter_interval_seconds", "meter_lag_seconds", "meter_boot_seconds", "meter_bias", "meter_fault",
	}}

	meterFaultNames = []string{MeterWorks: "none", MeterSilent: "silent", MeterFrozen: "frozen", MeterZero: "zero", MeterKilowatts: "kilowatts"}
)

// NewPower returns the Power in which everything is as declared.
func NewPower() *Power {
	return &Power{map[region.ServiceID]Watts{}, map[region.MachineID]region.DomainID{}, map[region.DomainID]Domain{}}
}

// NewTripCut returns the power cut that follows the trip of a domain's breaker. Nobody resets one that is not thermal.
func (s *Scenario) NewTripCut(domain region.DomainID) *Fault {
	cut := &Fault{Action: PowerCut, Target: TargetDomain, Domain: domain, For: Never}
	if s.Power != nil {
		cut.For = TripDuration
	}
	return cut
}

// FindCutDomain returns the domain that loses power through f, or region.NoDomain for the whole region. exists is
// false for any other fault, and unless the breakers are thermal.
func (s *Scenario) FindCutDomain(f *Fault) (domain region.DomainID, exists bool) {
	domain = f.Domain
	if f.Target == TargetNone {
		domain = region.NoDomain
	}
	return domain, s.Power != nil && f.Action == PowerCut && f.Target != TargetMachine
}

// NewDomain returns the defaults of domains_file.
func NewDomain() Domain {
	return Domain{Rating: DeclaredWatts, Meter: Meter{Interval: 3 * time.Second, Lag: time.Second}}
}

// GetWatts returns the true watts of a service with the given policy.
func (p *Power) GetWatts(id region.ServiceID, declared *manifest.Policy) Watts {
	row, exists := p.Watts[id]
	if !exists {
		return Watts{declared.StartWatts, declared.RunWatts}
	}
	return Watts{resolveWatts(row.Start, declared.StartWatts), resolveWatts(row.Run, declared.RunWatts)}
}

// GetDomain returns the row of a domain with its defaults applied.
func (p *Power) GetDomain(id region.DomainID, declared *manifest.Manifest) Domain {
	row, exists := p.Domains[id]
	if !exists {
		row = NewDomain()
	}
	row.Rating = resolveWatts(row.Rating, declared.Domains[id].Budget)
	return row
}

// GetFeed returns the domain that really feeds a machine. p may be nil.
func (p *Power) GetFeed(id region.MachineID, declared *manifest.Manifest) region.DomainID {
	if p != nil {
		if feed, exists := p.Feeds[id]; exists {
			return feed
		}
	}
	return declared.Machines[id].Domain
}

func resolveWatts(value, declared region.Milliwatts) region.Milliwatts {
	if value == DeclaredWatts {
		return declared
	}
	return value
}

// enablePower makes the breakers thermal.
func (l *loader) enablePower() *Power {
	if l.scenario.Power == nil {
		l.scenario.Power = NewPower()
	}
	return l.scenario.Power
}

// parseFeed returns the domain of a row of boot_file, or region.NoDomain.
func (l *loader) parseFeed(value input.Value) region.DomainID {
	if value.IsSet() {
		if id, isDeclared := l.domainNames.Resolve(value); isDeclared {
			return region.DomainID(id)
		}
	}
	return region.NoDomain
}

func (l *loader) setFeed(row input.Record, machine region.MachineID, feed region.DomainID) {
	if child, hasChild := l.childNames[feed]; hasChild && feed != l.declared.Machines[machine].Domain {
		row.Get("domain").Reportf("domain %q is the parent of %q; expected the leaf domain that feeds the machine", l.declared.Domains[feed].Name, child)
	}
	l.enablePower().Feeds[machine] = feed
}

func (l *loader) readWatts(file input.Value) {
	if !file.IsSet() {
		return
	}
	power, rows := l.enablePower(), uniqueRows[int, Watts]{}
	file.ReadTable(wattsColumns, func(row input.Record) bool {
		id, isDeclared := l.serviceNames.Resolve(row.Get("service"))
		parsed := Watts{row.Get("start_watts").ParseWatts(DeclaredWatts), row.Get("run_watts").ParseWatts(DeclaredWatts)}
		if isDeclared && rows.add(row, id, parsed, "service") {
			power.Watts[region.ServiceID(id)] = parsed
		}
		return true
	})
}

func (l *loader) readDomains(file input.Value) {
	if !file.IsSet() {
		return
	}
	power, rows, defaults := l.enablePower(), uniqueRows[int, Domain]{}, NewDomain()
	file.ReadTable(domainColumns, func(row input.Record) bool {
		id, isDeclared := l.domainNames.Resolve(row.Get("domain"))
		parsed := Domain{
			Rating:        row.Get("rating_watts").ParseWatts(defaults.Rating),
			ExtraWatts:    row.Get("extra_watts").ParseWatts(0),
			ExtraDuration: parseSeconds(row.Get("extra_seconds"), 0),
			Meter: Meter{
				Interval: parseSeconds(row.Get("meter_interval_seconds"), defaults.Meter.Interval),
				Lag:      parseSeconds(row.Get("meter_lag_seconds"), defaults.Meter.Lag),
				Boot:     parseSeconds(row.Get("meter_boot_seconds"), 0),
				Bias:     row.Get("meter_bias").ParseDecimal(minMeterBias, maxMeterBias, 0),
				Fault:    MeterFault(row.Get("meter_fault").ParseChoice(meterFaultNames, int(MeterWorks))),
			},
		}
		if parsed.Meter.Interval < time.Millisecond {
			row.Get("meter_interval_seconds").ReportInvalid("at least 0.001 seconds")
		}
		if isDeclared && rows.add(row, id, parsed, "domain") {
			power.Domains[region.DomainID(id)] = parsed
		}
		return true
	})
}

func (f formatter) writeWatts(writer *bufio.Writer) {
	fmt.Fprintln(writer, wattsColumns.FormatHeader())
	for _, id := range slices.Sorted(maps.Keys(f.played.Power.Watts)) {
		row := f.played.Power.Watts[id]
		fmt.Fprintf(writer, "%s,%s,%s\n", f.declared.Services[id].Name, formatWatts(row.Start), formatWatts(row.Run))
	}
}

func (f formatter) writeDomains(writer *bufio.Writer) {
	fmt.Fprintln(writer, domainColumns.FormatHeader())
	for _, id := range slices.Sorted(maps.Keys(f.played.Power.Domains)) {
		row := f.played.Power.Domains[id]
		fmt.Fprintf(writer, "%s,%s,%s,%s,%s,%s,%s,%s,%s\n", f.declared.Domains[id].Name, formatWatts(row.Rating), row.ExtraWatts, formatSeconds(row.ExtraDuration),
			formatSeconds(row.Meter.Interval), formatSeconds(row.Meter.Lag), formatSeconds(row.Meter.Boot), formatDecimal(row.Meter.Bias), meterFaultNames[row.Meter.Fault])
	}
}

func formatWatts(watts region.Milliwatts) string {
	if watts == DeclaredWatts {
		return ""
	}
	return watts.String()
}
