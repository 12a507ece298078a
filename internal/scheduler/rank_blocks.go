package scheduler

import (
	"iter"
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// blockSize is the number of ranks in one word of rankedStarts.eligible.
const blockSize = 64

// rankBlock summarizes what the eligible tasks among blockSize consecutive ranks wait for. In a congested
// region, a pass would otherwise visit thousands of tasks for a few grants.
type rankBlock struct {
	isCurrent bool // no task has got a candidate or become eligible since the summary
	// limited has one service for each start limit that was full. domainMask covers all other services.
	limited    []limitedService
	domainMask []uint64
}

type limitedService struct {
	service   region.ServiceID
	rejection ledger.Rejection
}

// listEligibleRanks yields the ranks of a block that are eligible now.
func (s *rankedStarts) listEligibleRanks(block int) iter.Seq[uint] {
	return func(yield func(uint) bool) {
		for word := s.eligible.Words()[block]; word != 0 && yield(uint(block*blockSize+bits.TrailingZeros64(word))); {
			word &= word - 1
		}
	}
}

// canSkipBlock reports whether no task of a block can get a start in the present pass.
func (s *rankedStarts) canSkipBlock(index int) bool {
	block := &s.blocks[index]
	if !block.isCurrent {
		return false
	}
	_, hasOpenDomain := s.candidates.findOpenDomain(block.domainMask, 0)
	return !hasOpenDomain && !slices.ContainsFunc(block.limited, func(limited limitedService) bool {
		return s.checkStartLimits(limited.service) != limited.rejection
	})
}

func (s *rankedStarts) summarizeBlock(index int) {
	block := &s.blocks[index]
	block.isCurrent, block.limited = true, block.limited[:0]
	block.domainMask = append(block.domainMask[:0], make([]uint64, s.candidates.maskLength)...)
	for rank := range s.listEligibleRanks(index) {
		service := s.tasks[rank].service
		// A group holds capacity while it waits for a limit.
		if rejection := s.checkStartLimits(service); rejection.Reason != ledger.ReasonNone && s.plan.Services[service].StartTogether == manifest.TogetherNone {
			if rejection.Reason == ledger.ReasonServiceLimit || !slices.ContainsFunc(block.limited, func(other limitedService) bool { return other.rejection == rejection }) {
				block.limited = append(block.limited, limitedService{service, rejection})
			}
			continue
		}
		for i, word := range s.candidates.getMask(service) {
			block.domainMask[i] |= word
		}
		for _, id := range s.services[service].urgentRetries {
			domain := s.candidates.getDomain(id)
			block.domainMask[domain/64] |= 1 << (domain % 64)
		}
	}
}
