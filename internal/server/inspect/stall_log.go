package inspect

import "log/slog"

// maxLoggedStalls bounds the lines of one StallLog.Update. The remaining stalls follow in later ones.
const maxLoggedStalls = 20

// StallLog logs each stall once. The zero value has logged none.
type StallLog struct{ isLogged map[rankingKey]bool }

// Update logs the stalls that are new in a diagnosis, and the end of the last one.
func (l *StallLog) Update(logger *slog.Logger, d *Diagnosis) {
	isLogged, lineCount := map[rankingKey]bool{}, 0
	for _, found := range d.rankBlockers() {
		if !found.isStall {
			break
		}
		if !l.isLogged[found.getKey()] {
			lineCount++
			if lineCount > maxLoggedStalls {
				continue
			}
			described := d.describeBlocker(found)
			logger.Error("stall", "kind", described.Kind, "subject", described.Subject.Target, "cause", described.Summary,
				"waiting_services", described.WaitingServices, "waiting_instances", described.WaitingInstances)
		}
		isLogged[found.getKey()] = true
	}
	if len(isLogged) == 0 && len(l.isLogged) > 0 {
		logger.Info("no stall remains")
	}
	l.isLogged = isLogged
}
