package planchange

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// choosePlanFormat keeps a plan without UIDs as it is while a host may not read them.
func (b *builder) choosePlanFormat(request *client.PlanChange) error {
	if b.Active.Plan.HasUIDs() || b.CheckUIDSupport == nil {
		return nil
	}
	isRequired := b.declared != nil && b.declared.Plan.NeedsUIDs() || request.Move != nil && (request.Move.Directory != "" || request.Move.NewData)
	if err := b.CheckUIDSupport(isRequired); err != nil && isRequired {
		return Refuse("id, renamed_from, max_dependent_load, --directory and --new-data need plan format %d, but %v; %s", plan.FormatVersion, err, plan.LegacyFormatAdvice)
	} else if err != nil {
		b.successor.KeepLegacyFormat()
	}
	return nil
}

var directorySuffixPattern = regexp.MustCompile(`^-\d{1,5}-\d{1,8}$`)

// parseDirectoryChoice takes the move of one instance of a service.
func parseDirectoryChoice(move *client.Move, service *plan.Service) (region.DirectoryChoice, error) {
	prefix := strings.ToLower(service.Name)
	switch suffix, hasPrefix := strings.CutPrefix(move.Directory, prefix); {
	case move.Directory != "" && move.NewData:
		return "", errors.New("--directory and --new-data exclude each other")
	case move.Directory != "" && (!hasPrefix || !directorySuffixPattern.MatchString(suffix)):
		return "", fmt.Errorf("invalid directory %.80q; expected a name of the form %s-PORT-NUMBER in instances/instances of the machine's agent", move.Directory, prefix)
	case move.Directory != "":
		return region.DirectoryChoice(move.Directory), nil
	case move.NewData:
		return region.ChoiceNewData, nil
	case move.DirectoriesChecked:
		return region.ChoiceChecked, nil
	}
	return "", nil
}

// checkDirectories fails if next may give an instance the data of another. A sync cannot choose between two
// directories, and its instances have their data with the normal scheduler.
func (b *builder) checkDirectories(next *plan.Plan, request *client.PlanChange) error {
	for _, ambiguity := range b.successor.ListAmbiguities() {
		if request.Sync == nil || ambiguity.EndsMove {
			return b.describeAmbiguity(next, ambiguity)
		}
	}
	isUnchecked := request.Move != nil && !request.Move.DirectoriesChecked || request.Manifest != nil && request.Sync == nil
	if unrecorded := b.successor.ListUnrecordedDirectories(); len(unrecorded) > 0 && isUnchecked {
		return fmt.Errorf("until every host is upgraded, the plan does not record whose data may be at the destination: %s; under instances/instances of that agent, "+
			"make sure that this directory has the instance's own data or none, and then run lumen move with --directories-checked", formatNames(unrecorded))
	}
	return b.State.CheckDirectoriesKept(next)
}

func (b *builder) describeAmbiguity(next *plan.Plan, ambiguity plan.Ambiguity) error {
	active, first := b.Active.Plan, ambiguity.Removed[0]
	ports := column.Map(ambiguity.Added, func(placement manifest.Instance) string { return fmt.Sprint(placement.Port) })
	subject := fmt.Sprintf("%s on %s at port %s", active.GetService(first).Name, next.Machines[ambiguity.Added[0].Machine].Name, formatNames(ports))
	if ambiguity.EndsMove {
		return fmt.Errorf("%s could replace %s, where lumen move has put an instance, without its data; declare its present machine, or pass --revert-moves",
			subject, formatNames(column.Map(ambiguity.Removed, func(id region.InstanceID) string { return formatPlacement(active, id) })))
	}
	ids := column.Map(ambiguity.Removed, func(id region.InstanceID) string {
		return fmt.Sprintf("id: %s for %s", b.successor.FormatManifestID(id), formatPlacement(active, id))
	})
	return fmt.Errorf("the manifest is ambiguous about the data of %s; to continue an instance, give its entry %s; "+
		"to end one, remove it in a change of its own; lumen move --port also keeps the data", subject, formatNames(ids))
}

// listNewInstancesBesideData names the instances with a new UID at a placement where another has left a data directory.
func listNewInstancesBesideData(active, next *plan.Plan) (names []string) {
	for _, id := range plan.ListAddedInstances(active, next) {
		row := next.Instances[id]
		if !next.GetService(id).MayHaveData() || !next.HasUIDs() || !next.IsFirstPlacement(id) || next.HasSameInstance(active, id) {
			continue
		}
		if slices.ContainsFunc(next.ListHostedInstances(row.Machine), func(other region.InstanceID) bool {
			return next.Instances[other].IsRemoved && next.Instances[other].Service == row.Service && next.Instances[other].Port == row.Port
		}) {
			names = append(names, formatPlacement(next, id))
		}
	}
	return names
}

// buildUnusedFilter also keeps each row after which a directory without an identity may be named, while its agent may have yet to label that.
func (b *builder) buildUnusedFilter() func(region.InstanceID) bool {
	active, isUnused, isConfirmed := b.Active.Plan, b.State.BuildUnusedFilter(), b.State.ReadySet().IsConfirmed
	return func(id region.InstanceID) bool {
		machine := active.Instances[id].Machine
		return isUnused(id) && (isConfirmed(machine) || active.IsRevoked(machine) || !active.GetService(id).MayHaveData() || !active.OwnsUnlabeledDirectory(id))
	}
}

// listUnknownFormerNames names the added machines whose renamed_from matches no machine of active.
func listUnknownFormerNames(active, next *plan.Plan) (names []string) {
	isKnown := sync.OnceValue(func() map[string]bool {
		isKnown := make(map[string]bool, len(active.Machines))
		for id := range active.Machines {
			isKnown[strings.ToLower(active.Machines[id].Name)] = true
		}
		return isKnown
	})
	for id := range region.MachineID(len(next.Machines)) {
		name, formerName := next.Machines[id].Name, next.GetFormerName(id)
		if formerName == "" || next.Machines[id].IsRemoved || active.HasMachine(id, name) {
			continue
		}
		if !isKnown()[strings.ToLower(formerName)] {
			names = append(names, fmt.Sprintf("%s (renamed_from %s)", name, formerName))
		}
	}
	return names
}
