package backstage

import (
	"cmp"

	"lumen.example/lumen.git/internal/manifest/input"
)

// pageSet checks that the saved pages of the catalog's API are complete.
type pageSet struct {
	// cursor is the first nextCursor, which says that another page follows.
	cursor      input.Position
	hasLastPage bool
	totalCount  int
	position    input.Position // of totalItems
	// isListed has the entities of all pages, so that a page that is given twice counts once.
	isListed map[entityID]bool
}

func (p *pageSet) addPage(page input.Value) {
	if cursor := page.GetField("pageInfo", "nextCursor"); cursor.IsSet() {
		p.cursor = cmp.Or(p.cursor, cursor.Position())
	} else if page.GetField("pageInfo").IsSet() {
		p.hasLastPage = true
	}
	p.totalCount = max(p.totalCount, page.GetField("totalItems").ParseInteger(0, input.MaxCount, 0))
	if p.isListed == nil {
		p.isListed = map[entityID]bool{}
	}
	if total := page.GetField("totalItems"); total.IsSet() {
		p.position = cmp.Or(p.position, total.Position())
	}
	for item := range page.GetField("items").ParseList() {
		if item.IsMapping() {
			p.isListed[parseEntityID(item)] = true
		}
	}
}

func (p *pageSet) checkCompleteness(errors *input.ErrorList) {
	if p.cursor.File != "" && !p.hasLastPage {
		errors.Addf(p.cursor, "nextCursor says that the catalog has more pages; save them all, and pass every file")
	} else if len(p.isListed) < p.totalCount {
		errors.Addf(p.position, "the pages have %d entities, and totalItems is %d; pass every page", len(p.isListed), p.totalCount)
	}
}
