package remote

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/gitproto"
)

const (
	followedPrefix = "refs/causal/followed/"
	// FollowedRefspec limits a plain fetch from a remote that has it to the branches that the clone follows. It matches
	// no ref. Git names it to the server exactly when it uses the configured refspecs, so "git fetch origin NAME" and
	// "git ls-remote" still see every branch, and the refspec for all branches gives each its remote-tracking ref.
	FollowedRefspec = "+" + followedPrefix + "*:" + followedPrefix + "*"

	prefixArgument = "ref-prefix "
)

// refFilter lies between Git and its HTTP helper, and edits the first listing of refs in protocol version 2.
// It implements FollowedRefspec, and protects the remote-tracking refs from stale tips.
type refFilter struct {
	// listFollowed returns the names of the followed branches.
	listFollowed func() ([]string, error)
	// protectTrackingRefs edits a listing that has stale marks.
	protectTrackingRefs func(listing *refListing, isRequested func(refName string) bool)
	output              io.Writer
	// request is set from a rewritten request until the end of its reply.
	request atomic.Pointer[listingRequest]
	// listing is the reply so far, and incomplete its end, which is part of a packet.
	listing    refListing
	incomplete []byte
}

// listingRequest describes the refs that Git gets.
type listingRequest struct {
	prefixes []string
	// isFollowed has the full names of the only branches to pass on, or is nil to pass on all.
	isFollowed map[string]bool
}

// isRequested omits the branches whose names only start with that of a followed one.
func (r *listingRequest) isRequested(refName string) bool {
	if r.isFollowed != nil {
		return r.isFollowed[refName]
	}
	return slices.ContainsFunc(r.prefixes, func(prefix string) bool { return strings.HasPrefix(refName, prefix) })
}

// filterCommands returns the stream to use instead of commands.
func (f *refFilter) filterCommands(commands io.Reader) io.Reader {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(f.copyCommands(commands, writer)) }()
	return reader
}

// copyCommands copies Git's commands from source to destination, and rewrites the first request.
func (f *refFilter) copyCommands(source io.Reader, destination io.Writer) error {
	input := bufio.NewReader(source)
	for line := ""; line != "stateless-connect git-upload-pack\n"; {
		var err error
		if line, err = input.ReadString('\n'); err != nil {
			return err
		}
		if _, err := io.WriteString(destination, line); err != nil {
			return err
		}
	}
	// A packet starts with its length. If the helper has declined the connection, a command follows instead.
	if start, _ := input.Peek(1); string(start) == "0" {
		request, err := f.rewriteRequest(input)
		if err != nil {
			return err
		}
		if _, err := destination.Write(request); err != nil {
			return err
		}
	}
	_, err := io.Copy(destination, input)
	return err
}

// rewriteRequest reads one request. A listing with prefixes also asks for stale marks, and if
// it has the prefix of FollowedRefspec, the followed branches replace all branches.
func (f *refFilter) rewriteRequest(input io.Reader) ([]byte, error) {
	var original bytes.Buffer
	var request listingRequest
	packets := gitproto.NewReader(io.TeeReader(input, &original))
	for kind := gitproto.KindData; kind != gitproto.KindFlush; {
		var line []byte
		var err error
		if kind, line, err = packets.ReadLine(); err != nil {
			return nil, err
		}
		if prefix, isPrefix := bytes.CutPrefix(line, []byte(prefixArgument)); isPrefix {
			request.prefixes = append(request.prefixes, string(prefix))
		}
	}
	if len(request.prefixes) == 0 {
		return original.Bytes(), nil
	}
	rewritten := bytes.TrimSuffix(original.Bytes(), []byte(gitproto.FlushPacket))
	if slices.Contains(request.prefixes, api.BranchRefPrefix) && slices.Contains(request.prefixes, followedPrefix) {
		branches, err := f.listFollowed()
		if err != nil {
			return nil, err
		}
		rewritten, request.isFollowed = bytes.Replace(rewritten, encodePrefix(api.BranchRefPrefix), nil, 1), map[string]bool{}
		for _, branch := range branches {
			rewritten = append(rewritten, encodePrefix(api.BranchRefPrefix+branch)...)
			request.isFollowed[api.BranchRefPrefix+branch] = true
		}
	}
	f.request.Store(&request)
	return append(append(rewritten, encodePrefix(api.StaleMarkPrefix)...), gitproto.FlushPacket...), nil
}

func encodePrefix(prefix string) []byte {
	return gitproto.AppendPacket(nil, prefixArgument, prefix, "\n")
}

// Write passes on the helper's output. It holds back the reply to a rewritten request until that is complete.
func (f *refFilter) Write(data []byte) (int, error) {
	request := f.request.Load()
	if request == nil {
		return f.output.Write(data)
	}
	f.incomplete = append(f.incomplete, data...)
	source := bytes.NewReader(f.incomplete)
	for packets := gitproto.NewReader(source); ; {
		kind, line, err := packets.ReadLine()
		if err != nil {
			return len(data), nil //nolint:nilerr // The next write completes the packet.
		}
		// Git prints an error packet, after which no flush packet comes.
		if kind != gitproto.KindData || bytes.HasPrefix(line, []byte("ERR ")) {
			f.request.Store(nil)
			_, err := f.output.Write(append(f.encodeListing(request), f.incomplete...))
			return len(data), err
		}
		f.listing.addLine(string(line))
		f.incomplete = f.incomplete[len(f.incomplete)-source.Len():]
	}
}

func (f *refFilter) encodeListing(request *listingRequest) (encoded []byte) {
	if len(f.listing.isStale) > 0 {
		f.protectTrackingRefs(&f.listing, request.isRequested)
	}
	for _, line := range f.listing.lines {
		_, refName := parseRefLine(line)
		if request.isFollowed == nil || !strings.HasPrefix(refName, api.BranchRefPrefix) || request.isFollowed[refName] {
			encoded = gitproto.AppendPacket(encoded, line, "\n")
		}
	}
	return encoded
}

// IsFollowingSome reports whether the remote named remoteName has FollowedRefspec.
func IsFollowingSome(config gitcli.Config, remoteName string) bool {
	return slices.Contains(config.GetAll("remote."+remoteName+".fetch"), FollowedRefspec)
}

func formatAllBranchesRefspec(remoteName string) string {
	return "+" + api.BranchRefPrefix + "*:refs/remotes/" + remoteName + "/*"
}

// IsTrackingAll reports whether Git writes a remote-tracking ref for every branch that it pushes to the remote named remoteName.
func IsTrackingAll(config gitcli.Config, remoteName string) bool {
	return slices.Contains(config.GetAll("remote."+remoteName+".fetch"), formatAllBranchesRefspec(remoteName))
}

// WidenRefspecs gives a single-branch clone a remote-tracking ref for each branch that it pushes or
// fetches, without which their commits count as unpushed. FollowedRefspec keeps a plain fetch small.
func (r *Remote) WidenRefspecs(ctx context.Context, remoteName string) error {
	key := "remote." + remoteName + ".fetch"
	refspecs := r.config.GetAll(key)
	if len(refspecs) == 0 || slices.ContainsFunc(refspecs, func(refspec string) bool { return strings.Contains(refspec, "*") }) {
		return nil
	}
	return r.git.WriteConfig(ctx, key, append(refspecs, formatAllBranchesRefspec(remoteName), FollowedRefspec)...)
}

// listFollowedBranches returns the default branch, unless the clone began with a single one, the branches that have a
// remote-tracking ref or an exact refspec, and those that a local branch has as its name or its upstream.
func (r *Remote) listFollowedBranches(ctx context.Context, remoteName string) ([]string, error) {
	trackingPrefix := "refs/remotes/" + remoteName + "/"
	output, err := r.git.Read(ctx, "for-each-ref", "--format=%(refname)", api.BranchRefPrefix, trackingPrefix)
	var branches []string
	for index, refspec := range r.config.GetAll("remote." + remoteName + ".fetch") {
		if source, _, _ := strings.Cut(strings.TrimPrefix(refspec, "+"), ":"); !strings.Contains(source, "*") {
			branches = append(branches, strings.TrimPrefix(source, api.BranchRefPrefix))
		} else if index == 0 {
			branches = append(branches, api.DefaultBranch)
		}
	}
	for line := range strings.Lines(output) {
		name := strings.TrimSuffix(line, "\n")
		branch, isLocal := strings.CutPrefix(name, api.BranchRefPrefix)
		if !isLocal {
			branch = strings.TrimPrefix(name, trackingPrefix)
		}
		branches = append(branches, branch)
		for _, upstream := range r.config.GetAll("branch." + branch + ".merge") {
			branches = append(branches, strings.TrimPrefix(upstream, api.BranchRefPrefix))
		}
	}
	return sliceutil.ListDistinct(branches), err
}
