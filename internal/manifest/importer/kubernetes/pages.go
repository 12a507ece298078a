package kubernetes

import (
	"fmt"

	"lumen.example/lumen.git/internal/manifest/input"
)

// listPage is one response of the API server, which splits long lists.
type listPage struct {
	kind     string
	metadata struct {
		Continue, ResourceVersion string
		// RemainingItemCount is 0 in a last page, and if the request had a selector.
		RemainingItemCount int
	}
	itemCount int
	position  input.Position
}

type listPages []listPage

// checkCompleteness fails if the last page of a kind is missing, or the successor of a page that counts the remaining items.
func (p listPages) checkCompleteness() error {
	type listSuffix struct {
		kind, resourceVersion string
		itemCount             int
	}
	hasLastPage, isPresent := map[string]bool{}, map[listSuffix]bool{}
	for _, page := range p {
		hasLastPage[page.kind] = hasLastPage[page.kind] || page.metadata.Continue == ""
		isPresent[listSuffix{page.kind, page.metadata.ResourceVersion, page.itemCount + page.metadata.RemainingItemCount}] = true
	}
	for _, page := range p {
		remainder := listSuffix{page.kind, page.metadata.ResourceVersion, page.metadata.RemainingItemCount}
		if !hasLastPage[page.kind] || remainder.itemCount > 0 && !isPresent[remainder] {
			return fmt.Errorf("%v: metadata.continue says that the %.40s has more pages; save them all, and pass every file", page.position, page.kind)
		}
	}
	return nil
}
