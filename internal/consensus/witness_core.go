package consensus

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// diskCheckInterval is how often a probed witness rewrites its state. A healthy cluster needs no other
// write, so a full or hung disk would else be found only when the witness is needed.
const diskCheckInterval = 3 * time.Second

// WitnessCore applies the rules of WitnessState without waiting for the disk. It does no I/O: after each
// request, the driver calls BeginWrite, syncs the state that it returns, and calls FinishWrite.
type WitnessCore struct {
	timer                   syncTimer
	latest, writing, synced WitnessState
	// grantedNonce names the campaign of the latest grant. Answering it again only delays that one grant.
	grantedNonce  uint64
	nextCheckTime clock.Instant
}

// NewWitnessCore returns a witness whose disk holds synced.
func NewWitnessCore(synced WitnessState) *WitnessCore {
	return &WitnessCore{latest: synced, synced: synced}
}

// AnswerRequest returns a reply that rests only on synced state. The sender repeats a request that is pending.
func (w *WitnessCore) AnswerRequest(now clock.Instant, request WitnessRequest) WitnessReply {
	reply := w.latest.AnswerRequest(request)
	isRepeat := request.Nonce != 0 && request.Nonce == w.grantedNonce && request.Cluster == w.latest.Cluster && request.Term == w.latest.Term
	if reply.IsAccepted && request.Nonce != 0 {
		w.grantedNonce = request.Nonce
	}
	w.latest = reply.State
	isValid := reply.IsAccepted || isRepeat
	isSynced := w.synced.Cluster == request.Cluster && w.synced.Term == request.Term &&
		(request.Nonce != 0 || !w.synced.Position.IsBefore(request.Position))
	return WitnessReply{
		Request: request, IsAccepted: isValid && isSynced, IsPending: isValid && !isSynced,
		State: w.synced, SyncDuration: w.timer.getDuration(now),
	}
}

// BeginWrite returns the state to sync, if a write is due and none is in progress.
func (w *WitnessCore) BeginWrite(now clock.Instant) (state WitnessState, isDue bool) {
	if w.timer.isWriting || w.latest == w.synced && now < w.nextCheckTime {
		return WitnessState{}, false
	}
	w.timer.beginWrite(now)
	w.writing = w.latest
	return w.writing, true
}

// FinishWrite says that the state from BeginWrite is durable.
func (w *WitnessCore) FinishWrite(now clock.Instant) {
	w.timer.finishWrite(now, true)
	// On a slow disk checks are rarer, because each may delay a commit.
	w.synced, w.nextCheckTime = w.writing, now.Add(diskCheckInterval+min(4*w.timer.lastDuration, hungSyncDuration))
}
