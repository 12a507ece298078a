package agent

import (
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
)

// lostContactMarker is a symbolic link to the ID of a boot that has outlived its contact with the ledger. The ledger dates the
// end of a boot by its silence, which shows no loss of power if the ledger was the first to go (P2).
const lostContactMarker = "lost-contact"

// contactWatch decides when lostContactMarker exists.
type contactWatch struct {
	proofTime clock.Instant // of the last fresh view of a registered core, or 0
	isMarked  bool
}

// update reports whether isMarked has changed.
func (w *contactWatch) update(now clock.Instant, core *Core) (hasChanged bool) {
	wasMarked := w.isMarked
	if age, isFresh := core.view.GetAge(now); isFresh && core.registration != 0 {
		w.proofTime, w.isMarked = now.Add(-age), false
	} else if w.proofTime != 0 && now.Sub(w.proofTime) > ledger.FeedOutageWindow {
		w.isMarked = true
	}
	return w.isMarked != wasMarked
}

// loadLostContact returns CoreConfig.HasOutlivedContact.
func (p *process) loadLostContact() bool {
	_, err := os.Readlink(filepath.Join(p.Directory, lostContactMarker))
	p.contact.isMarked = err == nil
	return p.contact.isMarked
}

// followContact writes in the background.
func (p *process) followContact(now clock.Instant, core *Core) {
	if !p.contact.update(now, core) {
		return
	}
	isMarked := p.contact.isMarked
	p.plans.disk.add(func() { p.storeBootMarker(lostContactMarker, isMarked) })
}
