package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
)

const remoteTrackingPrefix = "refs/remotes/"

// checkRemoteTrackingRefs refuses a source whose remote-tracking refs have a commit or a branch that the import would omit.
// tips has the source's branches and remote-tracking refs.
func checkRemoteTrackingRefs(ctx context.Context, source string, tips map[string]string) error {
	isBare, err := readGit(ctx, source, "rev-parse", "--is-bare-repository")
	if err != nil {
		return err
	}
	remotes, err := readGit(ctx, source, "remote")
	if err != nil {
		return err
	}
	var findings []string
	for _, name := range slices.Sorted(maps.Keys(tips)) {
		branch, isTracking := cutRemoteName(name, strings.Fields(remotes))
		localTip := tips[api.BranchRefPrefix+branch]
		excluded, finding := []string{localTip}, " has commits that branch "+branch+" lacks"
		switch {
		case !isTracking || branch == "HEAD" || localTip == tips[name]:
			continue
		case localTip == "" && isBare != "true":
			findings = append(findings, name+" has no local branch")
			continue
		case localTip == "": // A mirror has any such refs that were once pushed to its origin. They are not its branches.
			excluded, finding = []string{"--branches", "--tags"}, " has commits that no branch or tag has"
		}
		omitted, err := readGit(ctx, source, append([]string{"rev-list", "--max-count=1", tips[name], "--not"}, excluded...)...)
		if err != nil {
			return err
		}
		if omitted != "" {
			findings = append(findings, name+finding)
		}
	}
	if len(findings) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was imported, because these remote-tracking refs of %s would be left out:\n  %s\n"+
		"Import a mirror of the original server:  git clone --mirror URL\n"+
		"Or bring each REF into a local branch, or discard it:  git update-ref -d REF", source, strings.Join(findings, "\n  "))
}

// cutRemoteName returns the branch that refName tracks, if it is a remote-tracking ref. A name in remotes may contain slashes.
func cutRemoteName(refName string, remotes []string) (branch string, isTracking bool) {
	name, isTracking := strings.CutPrefix(refName, remoteTrackingPrefix)
	for _, remote := range slices.Backward(remotes) {
		if branch, isMatch := strings.CutPrefix(name, remote+"/"); isMatch {
			return branch, isTracking
		}
	}
	return name[strings.IndexByte(name, '/')+1:], isTracking
}
