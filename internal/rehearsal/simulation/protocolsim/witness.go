package protocolsim

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus"
)

// answerWitnessRequest models the witness server. It returns false while that is stopped by a failed write.
func (s *simulation) answerWitnessRequest(m *machine, now clock.Instant, request consensus.WitnessRequest) (consensus.WitnessReply, bool) {
	if m.witness == nil {
		if !s.isDiskWritable(m.host) {
			return consensus.WitnessReply{}, false
		}
		m.witness = consensus.NewWitnessCore(m.witnessState)
	}
	core := m.witness
	if reply := core.AnswerRequest(now, request); !reply.IsPending {
		return reply, true
	}
	s.writeWitnessState(m, now)
	return core.AnswerRequest(now, request), true
}

func (s *simulation) writeWitnessState(m *machine, now clock.Instant) {
	state, isDue := m.witness.BeginWrite(now)
	if !isDue {
		return
	}
	finishWrite := func(now clock.Instant) {
		if !s.isDiskWritable(m.host) {
			m.witness = nil
			return
		}
		m.witnessState = state
		m.witness.FinishWrite(now)
		s.writeWitnessState(m, now)
	}
	if delay := s.computeDiskDelay(m.host); delay > 0 {
		s.scheduleInput(m.process, delay, finishWrite)
	} else {
		finishWrite(now)
	}
}
