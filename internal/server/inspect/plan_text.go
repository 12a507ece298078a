package inspect

import "lumen.example/lumen.git/client"

const maxSetAsideRows = 3

// writePlanStatus prints the plan's age and drift. During a recovery it omits the items that are set aside.
func writePlanStatus(text textWriter, status client.PlanStatus) {
	line, sync := formatText("version %d, %s old", status.Version, formatSeconds(status.AgeSeconds)), status.Sync
	if sync == nil {
		text.writeLine("Plan:\t%s", line)
		return
	}
	confirmation := "never confirmed by lumen sync"
	if seconds := sync.ConfirmationAgeSeconds; seconds != nil {
		confirmation = "confirmed by lumen sync " + formatSeconds(*seconds) + " ago"
	}
	text.writeLine("Plan:\t%s; %s%s", line, confirmation, formatPart(int(sync.PendingCount), "not yet applied")+
		formatPart(int(sync.SetAsideCount), "set aside")+formatPart(int(sync.UnplacedCount), "without a node"))
	if sync.State != client.SyncCurrent {
		text.writeLine("Sync:\t%s: %s", sync.State, sync.Problem)
	}
	if sync.State != client.SyncDeferred {
		for _, item := range sync.SetAside[:min(len(sync.SetAside), maxSetAsideRows)] {
			text.writeLine("Set aside:\t%s", item)
		}
	}
}
