package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// This file reads the moves of a commit that squashes links. Its own diff may have no evidence of them, and a retract
// may have voided the links, so that they give the commit no position.

// findStoredDestination returns the path that got the asset in the link which wrote redirector, or "".
func (t assetTracer) findStoredDestination(ctx context.Context, redirector workcopy.File) (string, error) {
	links, err := t.listLinks(ctx, redirector.Path)
	for _, link := range slices.Backward(links) {
		if link.Content == formatID(redirector.ID) && link.Move != nil && len(link.Move.To) > 0 {
			return choosePath(link.Move.To, link.Path), err
		}
	}
	return "", err
}

// findStoredSource returns the path in parent from which links moved the asset that commit adds at filePath, or "".
func (t assetTracer) findStoredSource(ctx context.Context, parent, commit oid.ID, filePath string) (string, error) {
	workingCopy := t.session.workingCopy
	versions, err := workingCopy.LookUpVersions(filePath, parent, commit)
	if err != nil || workingCopy.HasAsset(ctx, versions[0]) || !workingCopy.HasAsset(ctx, versions[1]) {
		return "", err
	}
	links, err := t.listLinks(ctx, filePath)
	if err != nil {
		return "", err
	}
	links = links[:findContentIndex(links, versions[1].ID)+1]
	for range maxTracedSteps {
		arrival, isFound := findLastArrival(links)
		if !isFound {
			break
		}
		source := choosePath(arrival.Move.From, arrival.Path)
		links, err = t.listLinks(ctx, source)
		departure := slices.IndexFunc(links, func(link api.Link) bool {
			return link.Revision == arrival.Revision && !link.IsBase
		})
		if err != nil || departure < 0 {
			return "", err
		}
		links = links[:departure]
		versions, err = workingCopy.LookUpVersions(source, parent, commit)
		if err != nil {
			return "", err
		}
		isChanged := versions[0].ID != versions[1].ID
		if isChanged && workingCopy.HasAsset(ctx, versions[0]) && findContentIndex(links, versions[0].ID) >= 0 {
			return source, nil
		}
	}
	return "", nil
}

// findContentIndex returns the index in links of the first one that has content, or -1.
func findContentIndex(links []api.Link, content oid.ID) int {
	return slices.IndexFunc(links, func(link api.Link) bool { return link.Content == formatID(content) })
}

// findLastArrival returns the link that moved the asset of the last of links to its path.
func findLastArrival(links []api.Link) (_ api.Link, isFound bool) {
	for _, link := range slices.Backward(links) {
		if link.Content == "" || link.Move != nil {
			return link, link.Move != nil && len(link.Move.From) > 0
		}
	}
	return api.Link{}, false
}
