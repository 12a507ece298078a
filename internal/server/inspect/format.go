package inspect

import (
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/plan/target"
)

// formatText is fmt.Sprintf with thousands separators.
func formatText(format string, arguments ...any) string {
	for index, argument := range arguments {
		if value, isFloat := argument.(float64); isFloat {
			arguments[index] = number.Decimal(value) // %v would print a million with an exponent
		}
	}
	return message.NewPrinter(language.English).Sprintf(format, arguments...)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

// formatPart continues a list of counts, and omits a count of 0.
func formatPart(count int, label string) string {
	if count == 0 {
		return ""
	}
	return formatText(", %d %s", count, label)
}

func formatInstanceCounts(counts client.InstanceCounts) string {
	return strings.Join([]string{
		formatText("%d of %d ready", counts.Ready, counts.Total), formatPart(counts.Starting, "starting"), formatPart(counts.Slow, "of them slow"),
		formatPart(counts.Waiting-counts.Preparing, "waiting"), formatPart(counts.Preparing, "being prepared"), formatPart(counts.Unready, "failing probes"),
		formatPart(counts.LeftOut, "left out for lack of power"), formatPart(counts.OnSilentMachines, "on silent machines"),
		formatPart(counts.Held, "of all these under a stop order"), formatPart(counts.Removed, "removed from the plan and not stopped"),
	}, "")
}

func formatMachineCounts(counts client.MachineCounts) string {
	return formatText("%d of %d confirmed", counts.Confirmed, counts.Total) +
		formatPart(counts.Suspended, "silent") + formatPart(counts.Unregistered, "never registered")
}

func (d *Diagnosis) describeSubject(kind target.Kind, id uint32) client.Subject {
	subject := target.Target{Kind: kind, ID: id}
	return client.Subject{Kind: client.SubjectKind(kind.String()), Name: subject.GetName(d.plan), Target: subject.Format(d.plan)}
}
