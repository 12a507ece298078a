package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Inferences is a set of the kinds of inference by which the scheduler departs from the manifest. It is a pflag.Value.
type Inferences uint8

// The bits are part of the entry, snapshot and history formats.
const (
	// InferenceObservedEdges includes the preemptions with PreemptionYield.
	InferenceObservedEdges Inferences = 1 << iota
	// InferenceWindows includes the preemptions with PreemptionOverload.
	InferenceWindows

	AllInferences = InferenceObservedEdges | InferenceWindows
)

var inferenceNames = []string{"observed-edges", "windows"} // by bit

// ParseInferences reverses Inferences.String, and also takes "all".
func ParseInferences(text string) (set Inferences, err error) {
	for name := range strings.SplitSeq(text, ",") {
		switch bit := slices.Index(inferenceNames, name); {
		case name == "all":
			set = AllInferences
		case bit < 0:
			return 0, fmt.Errorf("inference %q is unknown; expected %s or all", name, strings.Join(inferenceNames, ", "))
		default:
			set |= 1 << bit
		}
	}
	return set, nil
}

// ListNames returns the names of the members.
func (i Inferences) ListNames() (names []string) {
	for bit, name := range inferenceNames {
		if i&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// String returns ListNames, separated by commas.
func (i Inferences) String() string { return strings.Join(i.ListNames(), ",") }

// Set adds the members that text names.
func (i *Inferences) Set(text string) error {
	added, err := ParseInferences(text)
	*i |= added
	return err
}

// Type names the value in a command's help.
func (*Inferences) Type() string { return "kinds" }

// DisabledInferences returns those that operators have turned off. Like a pause, that outlasts power cuts, handovers, plan
// changes and lumen recover: an inference that has done harm must not return in the next recovery, when nobody is watching.
func (s *State) DisabledInferences() Inferences { return s.disabledInferences }

// IsInferenceEnabled reports whether any member of kinds is in force. None is until every ledger node can check its commands.
func (s *State) IsInferenceEnabled(kinds Inferences) bool {
	return kinds&^s.disabledInferences != 0 && s.HasRules(Version4)
}

func (s *State) checkInferences(control *Control) error {
	switch {
	case !s.HasRules(Version4):
		return errors.New("inference needs entry version 4, and is off until all ledger nodes are upgraded")
	case control.Inferences == 0 || control.Inferences&^AllInferences != 0:
		return fmt.Errorf("the control needs one or more of the inferences %s", AllInferences)
	default:
		return nil
	}
}

func (s *State) applyDisableInference(control *Control) {
	s.setDisabledInferences(s.disabledInferences | control.Inferences)
}

func (s *State) applyEnableInference(control *Control) {
	s.setDisabledInferences(s.disabledInferences &^ control.Inferences)
}

func (s *State) setDisabledInferences(disabled Inferences) {
	s.changes.InferencesChanged = s.changes.InferencesChanged || disabled != s.disabledInferences
	s.disabledInferences = disabled
	s.withdrawAdvisoryPreemptions(disabled)
	if disabled&InferenceWindows != 0 {
		s.discardWindows()
	}
}
