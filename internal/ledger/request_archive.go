package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// maxArchivedRequests bounds the requests that the ledger recognizes after it has dropped their events, at 24 bytes each.
const maxArchivedRequests = 1_000_000

// archivedRequest is what remains of the event of a request.
type archivedRequest struct {
	idHash, digest uint64
	index          region.LedgerIndex
}

func (id RequestID) computeHash() uint64 {
	sum := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(sum[:])
}

func (s *State) archiveRequests(dropped []Event) {
	for _, event := range dropped {
		if event.RequestID != "" && s.HasRules(Version3) {
			kept := s.archivedRequests[max(0, len(s.archivedRequests)+1-maxArchivedRequests):]
			s.archivedRequests = append(kept, archivedRequest{event.RequestID.computeHash(), event.RequestDigest, event.Index})
		}
	}
}

func (s *State) findArchivedEvent(id RequestID) (Event, bool) {
	idHash := id.computeHash()
	i := slices.IndexFunc(s.archivedRequests, func(request archivedRequest) bool { return request.idHash == idHash })
	if i < 0 {
		return Event{}, false
	}
	return Event{Moment: Moment{Index: s.archivedRequests[i].index}, Attribution: Attribution{RequestID: id, RequestDigest: s.archivedRequests[i].digest}}, true
}

func encodeArchivedRequests(requests []archivedRequest) *lumenpb.ArchivedRequests {
	if len(requests) == 0 {
		return nil
	}
	return &lumenpb.ArchivedRequests{
		IdHashes: column.Map(requests, func(request archivedRequest) uint64 { return request.idHash }),
		Digests:  column.Map(requests, func(request archivedRequest) uint64 { return request.digest }),
		Indexes:  column.Map(requests, func(request archivedRequest) uint64 { return uint64(request.index) }),
	}
}

func decodeArchivedRequests(message *lumenpb.ArchivedRequests) (requests []archivedRequest, err error) {
	if !column.HaveLength(len(message.GetIdHashes()), len(message.GetDigests()), len(message.GetIndexes())) {
		return nil, errColumnLength
	}
	for i, idHash := range message.GetIdHashes() {
		requests = append(requests, archivedRequest{idHash, message.Digests[i], region.LedgerIndex(message.Indexes[i])})
	}
	return requests, nil
}
