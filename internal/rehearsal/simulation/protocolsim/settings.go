package protocolsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/feed"
)

// settings are one seed's choices. Each feature is off in many seeds (swarm testing), because one
// kind of fault can prevent the states in which another does harm.
type settings struct {
	nodeCount               int
	hasDeadMinority         bool // a minority of the nodes fails permanently
	snapshotEntryCount      int
	hasDirectStreams        bool // no agent uses a relay
	hasOperator             bool // operatorFaultKinds occur too
	hasPowerEvidence        bool
	hasPlanChanges          bool
	restartsAfterPlanChange bool
	hasAutomaticHandover    bool
	hasGatedServices        bool
	reclaimsRows            bool
	changesIdentities       bool
	beginsWithoutUIDs       bool
	hasWrongManifest        bool
	hasTwoBuilds            bool // see hasFormerBuild
	hasReplacements         bool // replacementFaultKinds occur too

	// dialDelay is that of a region of up to full size, so that the dial policy acts although the region is small.
	dialDelay time.Duration

	faultPhase, meanFaultGap time.Duration
	// aimRate is the probability of a fault at each notable protocol step.
	aimRate float64
	// forcesPauses pauses a process at a notable step that has effects left, at most once per meanFaultGap. No seed draws it.
	forcesPauses bool

	maxLatency                             time.Duration
	lossRate, duplicateRate, longDelayRate float64
}

func drawSettings(random randomSource) settings {
	nodeCount := drawOne(random, 1, 3, 3, 3, 5)
	return settings{
		nodeCount:               nodeCount,
		hasDeadMinority:         nodeCount > 1 && random.drawChance(0.2),
		snapshotEntryCount:      4 << random.IntN(7),
		hasDirectStreams:        random.drawChance(0.15),
		restartsAfterPlanChange: random.drawChance(0.4),
		dialDelay:               feed.ComputeDialDelay(drawOne(random, 10, 1_000, 4_000, 40_000)),
		faultPhase:              20*time.Second + random.drawDuration(40*time.Second),
		meanFaultGap:            drawOne(random, time.Second, 3*time.Second, 8*time.Second),
		aimRate:                 drawOne(random, 0, 0.03, 0.15),
		maxLatency:              drawOne(random, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond),
		lossRate:                drawOne(random, 0, 0, 0.02, 0.15),
		duplicateRate:           drawOne(random, 0, 0, 0.02, 0.3),
		longDelayRate:           drawOne(random, 0, 0, 0.01, 0.1),
	}
}

type randomSource struct{ *rand.Rand }

func (r randomSource) drawChance(probability float64) bool { return r.Float64() < probability }

// drawInt includes both low and high.
func (r randomSource) drawInt(low, high int) int { return low + r.IntN(high-low+1) }

// drawDuration returns a positive duration of at most limit.
func (r randomSource) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + r.Int64N(int64(limit)))
}

func drawOne[Value any](random randomSource, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func drawPermutation[Value any](random randomSource, values []Value) []Value {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}
