package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
)

const (
	maxSchedulingDelay = 500 * time.Microsecond
	// maxSpinCount flushes in a row whose deadline has already passed are a busy loop.
	maxSpinCount = 1000
)

// input is a call into a process, with the time on its host's clock.
type input func(now clock.Instant)

// process is the event loop of one run of a ledger node or an agent.
type process struct {
	host *host
	// flush adds the work that is due to effects, and returns when it must be called again.
	flush func(now clock.Instant) clock.Instant
	// effects were decided by flush, and are not executed yet.
	effects []func()

	pauseCount      int
	backlog         []input // arrived during a pause
	timerDeadline   clock.Instant
	spinCount       int
	isAtNotableStep bool
}

func (p *process) isRunning() bool { return p != nil && p.host.process == p }

func (p *process) addEffect(effect func()) { p.effects = append(p.effects, effect) }

// submitInput runs handle on p after any pause. It does nothing if p is nil or has ended.
func (s *simulation) submitInput(p *process, handle input) {
	switch {
	case !p.isRunning():
	case p.pauseCount > 0:
		p.backlog = append(p.backlog, handle)
	case s.random.drawChance(0.1):
		handle(s.readClock(p.host))
		s.requestFlush(p) // one flush may then cover several inputs
	default:
		handle(s.readClock(p.host))
		s.flushProcess(p)
	}
}

func (s *simulation) scheduleInput(p *process, delay time.Duration, handle input) {
	s.scheduleAction(delay, func() { s.submitInput(p, handle) })
}

// repeatInput submits handle at random intervals until p ends. The inputs also arrive during a pause.
func (s *simulation) repeatInput(p *process, maxInterval time.Duration, handle input) {
	s.scheduleAction(s.random.drawDuration(maxInterval), func() {
		if p.isRunning() {
			s.submitInput(p, handle)
			s.repeatInput(p, maxInterval, handle)
		}
	})
}

func (s *simulation) requestFlush(p *process) {
	s.scheduleInput(p, s.random.drawDuration(maxSchedulingDelay), func(clock.Instant) {})
}

func (s *simulation) flushProcess(p *process) {
	now := s.readClock(p.host)
	s.setTimer(p, now, p.flush(now))
	if p.isAtNotableStep {
		p.isAtNotableStep = false
		s.executeEffects(p, s.random.IntN(len(p.effects)+1))
		s.aimFault(p.host)
	}
	s.executeEffects(p, len(p.effects))
}

// noteStep marks a step of p at which a fault is likely to expose a bug.
func (s *simulation) noteStep(p *process, name string) {
	s.result.Counts[name]++
	p.isAtNotableStep = true
}

func (s *simulation) executeEffects(p *process, count int) {
	if p.isRunning() && p.pauseCount == 0 {
		for _, effect := range p.effects[:count] {
			effect()
		}
		p.effects = append(p.effects[:0], p.effects[count:]...)
	}
}

// setTimer takes now and deadline on the host's clock.
func (s *simulation) setTimer(p *process, now, deadline clock.Instant) {
	p.spinCount++
	if deadline > now {
		p.spinCount = 0
	} else if p.spinCount > maxSpinCount {
		s.reportFailure("busy loop: %s returned %d deadlines in a row that had passed", p.host.name, p.spinCount)
	}
	if deadline >= p.timerDeadline {
		return
	}
	p.timerDeadline = deadline
	delay := time.Duration(float64(max(deadline, now).Sub(now)) / (1 + p.host.drift))
	s.scheduleInput(p, delay+s.random.drawDuration(maxSchedulingDelay), func(clock.Instant) {
		if p.timerDeadline == deadline {
			p.timerDeadline = clock.Never
		}
	})
}

// resumeProcess ends one pause. The interrupted effects come first; the waiting inputs race.
func (s *simulation) resumeProcess(p *process) {
	p.pauseCount--
	s.executeEffects(p, len(p.effects))
	backlog := drawPermutation(s.random, p.backlog)
	p.backlog = nil
	for _, handle := range backlog {
		s.submitInput(p, handle)
	}
}

// checkExit records that err, if it is not nil, would have ended the process without a fault (P6).
func (s *simulation) checkExit(h *host, err error) {
	if err != nil {
		s.recordHostEvent(h, history.UnexpectedExit, history.UnexpectedExit, err.Error())
	}
}
