package webui

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/server/browse"
	"causal.example/causal/internal/server/query"
)

// Geometry of the chain diagram, in pixels.
const (
	maxDrawnLinks = 12
	diagramWidth  = 1120
	labelWidth    = 270
	columnWidth   = 70
	laneHeight    = 60
	// maxLabelLength is the number of characters of a branch name that fit in labelWidth.
	maxLabelLength = 28
)

// diagram draws links from left to right, each in the lane of its branch.
type diagram struct {
	Width, Height, LaneStart int
	Lanes                    []lane
	Nodes                    []node
	Edges                    []edge
}

type lane struct {
	Y             int
	Branch, Label string
	// Standing says whether the branch has the head. Class selects its color.
	Standing, Class string
}

// node is a link or, with class "carry", a branch that has a link of another.
type node struct {
	X, Y  int
	Class string
	Link  api.Link
}

type edge struct{ Path, Class string }

// chainPage shows a file's version on one branch, and its edits.
type chainPage struct {
	query.ChainOverview
	// Branch is the requested one, or else the trunk. Current is zero if the server no longer has it.
	Branch  string
	Current browse.Version
	Crumbs  []crumb
	Diagram *diagram
	Rows    []*editRow
	Pager   pager
}

func (s *site) getChainOverview(v *visit) (overview query.ChainOverview, err error) {
	query := query.ChainQuery{Scope: v.getField("scope"), Branch: v.getField("branch"), Path: v.getField("path")}
	overview, v.page.IsStale, err = s.Repo.Queries.GetChainOverview(v.ctx, v.identity, query, maxDrawnLinks)
	return overview, err
}

func (s *site) showChain(v *visit) error {
	overview, err := s.getChainOverview(v)
	if err != nil {
		return err
	}
	pageNumber, err := v.getPageNumber(maxPageNumber)
	if err != nil {
		return err
	}
	content := chainPage{ChainOverview: overview}
	if err := s.describeCurrentVersion(v, &content); err != nil {
		return err
	}
	if overview.Base != nil {
		links := slices.Insert(overview.Links, 0, *overview.Base)
		headIndex := findHeadIndex(links)
		content.Diagram = drawChain(links, overview.Branches)
		rows := make([]*editRow, 0, len(links))
		for _, link := range slices.Backward(links) {
			rows = append(rows, &editRow{
				Link: link, Scope: overview.Scope, IsHead: link.Index == headIndex,
				IsOnTrunk: !link.Void && link.Index <= max(0, overview.Branches[0].Position),
			})
		}
		content.Rows, content.Pager = selectPage(v, pageNumber, rows, len(rows))
	}
	if err := cmp.Or(s.describeEdits(v, content.Rows), s.offerRetracts(v, content.Rows)); err != nil {
		return err
	}
	return v.render("chain", overview.Path, content)
}

func (s *site) describeCurrentVersion(v *visit, content *chainPage) error {
	if content.Branch = v.getField("branch"); content.Branch == "" {
		scopes, _, err := s.Repo.Scopes.ListScopes(v.ctx, v.identity)
		if err != nil {
			return err
		}
		content.Branch = findTrunk(scopes, content.Scope)
	}
	branch, err := s.getBranch(v, content.Branch)
	if api.GetCode(err) == api.CodeNotFound {
		return nil
	}
	if err != nil {
		return err
	}
	versions, err := s.Browse.DescribeVersions(v.ctx, v.getBrowseRequest(), []browse.VersionID{{Revision: branch.Tip, Path: content.Path}})
	if err != nil {
		return err
	}
	if content.Current = versions[0]; content.Current.Exists {
		directory, _ := path.Split(content.Path)
		content.Crumbs = listCrumbs(content.Branch, directory)
	}
	return nil
}

// findHeadIndex returns the index of the last link that is not void.
func findHeadIndex(links []api.Link) int {
	for _, link := range slices.Backward(links) {
		if !link.Void {
			return link.Index
		}
	}
	return 0
}

// drawChain lays out the newest of links, which begins with link 0. branches begins with the trunk.
func drawChain(links []api.Link, branches []query.BranchPosition) *diagram {
	drawn := &diagram{Width: diagramWidth, Height: len(branches)*laneHeight + laneHeight/4, LaneStart: labelWidth}
	laneY := map[string]int{}
	for index, branch := range branches {
		laneY[branch.Branch] = index*laneHeight + laneHeight/2
		drawn.Lanes = append(drawn.Lanes, describeLane(branch, links, laneY[branch.Branch]))
	}
	headIndex := findHeadIndex(links)
	var previous *node
	for column, link := range links[max(0, len(links)-maxDrawnLinks):] {
		if link.Index == 0 {
			link.Branch = branches[0].Branch
		}
		current := node{X: labelWidth + column*columnWidth + columnWidth/2, Y: laneY[link.Branch], Class: "link", Link: link}
		if link.Void {
			current.Class = "void"
		} else if link.Index == headIndex {
			current.Class = "head"
		}
		if previous != nil {
			drawn.addEdge(*previous, current, current.Class)
		}
		for _, branch := range branches {
			if branch.Position == link.Index && branch.Branch != link.Branch {
				carry := node{X: current.X, Y: laneY[branch.Branch], Class: "carry", Link: link}
				drawn.addEdge(current, carry, carry.Class)
				drawn.Nodes = append(drawn.Nodes, carry)
			}
		}
		drawn.Nodes = append(drawn.Nodes, current)
		if !link.Void {
			previous = &current
		}
	}
	return drawn
}

func (d *diagram) addEdge(from, to node, class string) {
	// An edge that passes other links bends in its last column.
	bendX := max(from.X, to.X-columnWidth)
	middleX := (bendX + to.X) / 2
	d.Edges = append(d.Edges, edge{fmt.Sprintf("M%d %d H%d C%d %d %d %d %d %d", from.X, from.Y, bendX, middleX, from.Y, middleX, to.Y, to.X, to.Y), class})
}

func describeLane(branch query.BranchPosition, links []api.Link, y int) lane {
	described := lane{Y: y, Branch: branch.Branch, Label: branch.Branch, Class: "behind"}
	if characters := []rune(strings.ToValidUTF8(branch.Branch, "?")); len(characters) > maxLabelLength {
		described.Label = "…" + string(characters[len(characters)-maxLabelLength+1:])
	}
	missingCount := 0
	for _, link := range links {
		if !link.Void && link.Index > branch.Position {
			missingCount++
		}
	}
	switch {
	case branch.IsDeleted:
		described.Standing, described.Class = "branch deleted", "deleted"
	case branch.Position == chain.OffChain:
		described.Standing = "has older or retracted content"
	case missingCount == 0:
		described.Standing, described.Class = "has the head", "current"
	case missingCount == 1:
		described.Standing = "1 edit behind"
	default:
		described.Standing = fmt.Sprint(missingCount, " edits behind")
	}
	return described
}
