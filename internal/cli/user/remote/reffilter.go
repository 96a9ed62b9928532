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

// refFilter lies between Git and its HTTP helper, and implements FollowedRefspec for protocol version 2.
type refFilter struct {
	// listFollowed returns the names of the followed branches.
	listFollowed func() ([]string, error)
	output       io.Writer
	// isListed has the full names of the branches to pass on. It is set from a rewritten request until the end of its reply.
	isListed atomic.Pointer[map[string]bool]
	// incomplete is the end of the reply so far, which is part of a packet.
	incomplete []byte
}

// filterRefs returns the streams to use instead of commands and output.
func filterRefs(commands io.Reader, output io.Writer, listFollowed func() ([]string, error)) (io.Reader, io.Writer) {
	filter := &refFilter{listFollowed: listFollowed, output: output}
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(filter.copyCommands(commands, writer)) }()
	return reader, filter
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

// rewriteRequest reads one request. If it has the prefix of FollowedRefspec, the followed branches replace all branches.
func (f *refFilter) rewriteRequest(input io.Reader) ([]byte, error) {
	var original bytes.Buffer
	packets := gitproto.NewReader(io.TeeReader(input, &original))
	for kind := gitproto.KindData; kind != gitproto.KindFlush; {
		var err error
		if kind, _, err = packets.ReadPacket(); err != nil {
			return nil, err
		}
	}
	before, after, hasAllBranches := bytes.Cut(original.Bytes(), encodePrefix(api.BranchRefPrefix))
	if !hasAllBranches || !bytes.Contains(original.Bytes(), encodePrefix(followedPrefix)) {
		return original.Bytes(), nil
	}
	branches, err := f.listFollowed()
	if err != nil {
		return nil, err
	}
	request, isListed := slices.Clone(before), map[string]bool{}
	for _, branch := range branches {
		request = append(request, encodePrefix(api.BranchRefPrefix+branch)...)
		isListed[api.BranchRefPrefix+branch] = true
	}
	f.isListed.Store(&isListed)
	return append(request, after...), nil
}

func encodePrefix(prefix string) []byte {
	return gitproto.AppendPacket(nil, prefixArgument, prefix, "\n")
}

// Write passes on the helper's output. It omits the branches whose names only start with that of a followed one.
func (f *refFilter) Write(data []byte) (int, error) {
	isListed := f.isListed.Load()
	if isListed == nil {
		return f.output.Write(data)
	}
	var kept []byte
	f.incomplete = append(f.incomplete, data...)
	for {
		source := bytes.NewReader(f.incomplete)
		kind, line, err := gitproto.NewReader(source).ReadLine()
		if err != nil {
			break
		}
		packetLength := len(f.incomplete) - source.Len()
		if kind != gitproto.KindData {
			kept, f.incomplete = append(kept, f.incomplete...), nil
			f.isListed.Store(nil)
			break
		}
		// A ref's line is its id, its name and any attributes.
		fields := strings.SplitN(string(line), " ", 3)
		if len(fields) < 2 || !strings.HasPrefix(fields[1], api.BranchRefPrefix) || (*isListed)[fields[1]] {
			kept = append(kept, f.incomplete[:packetLength]...)
		}
		f.incomplete = f.incomplete[packetLength:]
	}
	_, err := f.output.Write(kept)
	return len(data), err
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
	return slices.Compact(slices.Sorted(slices.Values(branches))), err
}
