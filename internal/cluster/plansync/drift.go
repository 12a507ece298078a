package plansync

import (
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
)

// limitText returns one line that a report can hold.
func limitText(text string) string {
	line := strings.ReplaceAll(text, "\n", "; ")
	return strings.ToValidUTF8(line[:min(len(line), client.MaxSyncTextBytes)], "")
}

// setProblem takes the outcome of a round, and logs it if it is new.
func (s *syncer) setProblem(err error) {
	former := s.drift.Problem
	s.drift.Problem = ""
	if err != nil {
		s.drift.Problem = limitText(err.Error())
	}
	switch {
	case s.drift.Problem == former:
	case err == nil:
		s.Logger.Info("plan confirmed again", "plan_version", s.activeVersion)
	default:
		s.Logger.Warn("plan not confirmed", "cause", s.drift.Problem)
	}
}

// setItems takes what an import has set aside, and logs the new invalid items.
func (s *syncer) setItems(imported *manifest.Import) {
	texts := map[manifest.NoteKind][]string{}
	for _, note := range imported.Notes {
		if note.Kind != manifest.NoteTranslation {
			texts[note.Kind] = append(texts[note.Kind], limitText(note.String()))
		}
	}
	invalid := texts[manifest.NoteSetAside]
	for _, item := range invalid[:min(len(invalid), client.MaxSyncItems)] {
		if !slices.Contains(s.drift.SetAside, item) {
			s.Logger.Warn("item set aside", "item", item)
		}
	}
	items := slices.Concat(invalid, texts[manifest.NoteUnplaced])
	s.drift.SetAside, s.drift.SetAsideCount, s.drift.UnplacedCount = items[:min(len(items), client.MaxSyncItems)], uint32(len(invalid)), uint32(imported.UnplacedCount)
}
