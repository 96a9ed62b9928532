package gittransfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

// "git fetch" and "git push" each start four processes and list the server's refs, which takes a
// round trip between offices. A transfer of known commits needs neither, so it is one request here.

// maxHaveCount bounds the commits that a direct fetch offers.
const maxHaveCount = 200

// errNoPack reports a server that needs more negotiation, or refuses the request.
var errNoPack = errors.New("the reply has no pack")

// canFetchDirectly reports a clone in which "git fetch" would only index the pack.
func canFetchDirectly(repo *gitrepo.Repository) bool {
	_, shallowError := os.Stat(filepath.Join(repo.CommonDirectory, "shallow"))
	return repo.Post != nil && shallowError != nil && repo.Config.Get("remote."+repo.Remote+".partialclonefilter") == "blob:none" &&
		repo.Config.Get("transfer.fsckobjects")+repo.Config.Get("fetch.fsckobjects") == ""
}

// fetchCommitsDirectly reports whether the clone now has commits. If not, "git fetch" repeats or explains the failure.
func fetchCommitsDirectly(ctx context.Context, repo *gitrepo.Repository, commits []oid.ID) bool {
	haves, missing := listHaves(ctx, repo), repo.Objects.ListMissing(commits)
	return len(haves) > 0 && (len(missing) == 0 || fetchPack(ctx, repo, missing, haves) == nil)
}

// listHaves returns the commits that a direct fetch offers, or none if the clone must use "git fetch".
func listHaves(ctx context.Context, repo *gitrepo.Repository) []oid.ID {
	if !canFetchDirectly(repo) {
		return nil
	}
	localTips, localError := ListLocalTips(ctx, repo)
	defaultTip, defaultError := repo.Refs.Read(ctx, repo.GetTrackingRef(api.DefaultBranch))
	ownTip, ownError := repo.Refs.Read(ctx, repo.GetTrackingRef(repo.Branch))
	if cmp.Or(localError, defaultError, ownError) != nil {
		return nil
	}
	return slices.DeleteFunc(append(localTips[:min(len(localTips), maxHaveCount)], defaultTip, ownTip, repo.SharedBase), oid.ID.IsZero)
}

// fetchPack stores wants, and what they reach and haves do not. If the server knows none of haves, it returns errNoPack instead of the whole history.
func fetchPack(ctx context.Context, repo *gitrepo.Repository, wants, haves []oid.ID) error {
	request := formatFetchRequest(sliceutil.MapSlice(wants, func(id oid.ID) string { return "want " + id.String() }), haves)
	return repo.Post(ctx, string(gitproto.UploadPack), bytes.NewReader(request), func(reply io.Reader) error {
		packets, err := skipToPack(reply)
		if err != nil {
			return err
		}
		return indexPack(ctx, repo, func(pack io.Writer) error { return packets.CopySideband(pack, io.Discard) })
	})
}

// formatFetchRequest asks, of the blobs that wantLines reach, only for the LFS pointers and others as small,
// which cost less than their trees and save a checkout another round trip.
func formatFetchRequest(wantLines []string, haves []oid.ID) []byte {
	request := append(gitproto.AppendPacket(nil, "command=fetch\n"), gitproto.DelimiterPacket...)
	filter := gitproto.SmallBlobsFilter
	if len(haves) == 0 {
		filter = "filter blob:none"
	}
	for _, argument := range append([]string{"thin-pack", "ofs-delta", "no-progress", filter}, wantLines...) {
		request = gitproto.AppendPacket(request, argument, "\n")
	}
	for _, id := range haves {
		request = gitproto.AppendPacket(request, "have ", id.String(), "\n")
	}
	if len(haves) == 0 {
		request = gitproto.AppendPacket(request, "done\n")
	}
	return append(request, gitproto.FlushPacket...)
}

// skipToPack returns a reader at the section of reply that has the pack.
func skipToPack(reply io.Reader) (*gitproto.Reader, error) {
	packets := gitproto.NewReader(bufio.NewReaderSize(reply, 64<<10))
	for {
		kind, line, err := packets.ReadLine()
		if err != nil || kind == gitproto.KindFlush {
			return nil, cmp.Or(err, errNoPack)
		}
		if string(line) == "packfile" {
			return packets, nil
		}
	}
}

// indexPack adds the pack that write produces to the clone.
func indexPack(ctx context.Context, repo *gitrepo.Repository, write func(io.Writer) error) error {
	arguments := []string{"index-pack", "--stdin", "--fix-thin", "--promisor"}
	if repo.Progress != nil {
		arguments = append(arguments, "-v")
	}
	reader, writer := io.Pipe()
	writeResult := make(chan error)
	go func() {
		err := write(writer)
		writer.CloseWithError(err)
		writeResult <- err
	}()
	err := WithProgress(repo).WithStreams(reader, nil).Run(ctx, arguments...)
	reader.CloseWithError(err)
	return cmp.Or(err, <-writeResult)
}

// canPushDirectly reports a submit, which needs no old value of its ref, unless the user has a hook for it.
func canPushDirectly(repo *gitrepo.Repository, request PushRequest) bool {
	return repo.Post != nil && strings.HasPrefix(request.Ref, api.SubmitRefPrefix) && (request.IsCarry || !hasUserPushHook(repo))
}

// submitDirectly first tries a plain push if the commit descends from the branch's tip. The nearest replica decides that
// in one round trip, whereas it forwards a submit to the leader, which takes three. The submit gives any refusal.
func submitDirectly(ctx context.Context, repo *gitrepo.Repository, request PushRequest, bases []oid.ID) (result PushResult, err error) {
	if request.StartOverlappedWork != nil {
		finish := request.StartOverlappedWork()
		defer func() { finish(err == nil && result.Reason == "") }()
	}
	if !request.KnownTip.IsZero() && slices.Contains(bases, request.KnownTip) {
		fastForward := request
		fastForward.Ref = api.BranchRefPrefix + strings.TrimPrefix(request.Ref, api.SubmitRefPrefix)
		result, err = pushDirectly(ctx, repo, fastForward, request.KnownTip, bases)
		result.OldTip = request.KnownTip
		if err != nil || result.Reason == "" || result.getCode().GetHTTPStatus() == http.StatusServiceUnavailable {
			return result, err
		}
	}
	return pushDirectly(ctx, repo, request, oid.Zero, bases)
}

// pushDirectly sends request.Commit without what bases reach. oldTip is the expected value of request.Ref.
func pushDirectly(
	ctx context.Context, repo *gitrepo.Repository, request PushRequest, oldTip oid.ID, bases []oid.ID,
) (result PushResult, err error) {
	commands := gitproto.AppendPacket(nil, oldTip.String(), " ", request.Commit.String(), " ", request.Ref,
		"\x00report-status side-band-64k push-options")
	commands = append(commands, gitproto.FlushPacket...)
	for _, option := range request.Options {
		commands = gitproto.AppendPacket(commands, option)
		if option == api.PushOptionUnlock {
			commands = gitproto.AppendPacket(commands, api.PushOptionVersion)
		}
	}
	commands = append(commands, gitproto.FlushPacket...)

	revisions := request.Commit.String() + "\n--not\n" + gitrepo.FormatIDLines(bases)
	arguments := []string{"pack-objects", "--revs", "--stdout", "--thin", "--delta-base-offset", "--quiet"}
	if repo.Progress != nil {
		arguments = append(arguments, "--all-progress")
	}
	reader, writer := io.Pipe()
	isPacked := make(chan struct{})
	go func() {
		defer close(isPacked)
		writer.CloseWithError(WithProgress(repo).WithStreams(strings.NewReader(revisions), writer).Run(ctx, arguments...))
	}()
	defer func() {
		_ = reader.Close() // This ends pack-objects if the request has failed.
		<-isPacked
	}()
	body := io.MultiReader(bytes.NewReader(commands), reader)
	err = repo.Post(ctx, string(gitproto.ReceivePack), body, func(reply io.Reader) (err error) {
		result, err = readPushReport(reply, request.Ref)
		return err
	})
	return result, err
}

// readPushReport decodes the reply to a push of ref.
func readPushReport(reply io.Reader, ref string) (result PushResult, err error) {
	var report, messages bytes.Buffer
	if err := gitproto.NewReader(bufio.NewReader(reply)).CopySideband(&report, &messages); err != nil {
		return result, err
	}
	for line := range strings.Lines(messages.String()) {
		result.Messages = append(result.Messages, strings.TrimRight(line, " \r\n"))
	}
	for packets := gitproto.NewReader(&report); ; {
		_, line, err := packets.ReadLine()
		if err != nil {
			return result, fmt.Errorf("the report has no status of %s: %w", ref, err)
		}
		if reason, isRefused := strings.CutPrefix(string(line), "ng "+ref+" "); isRefused {
			result.Reason = reason
			return result, nil
		}
		if string(line) == "ok "+ref {
			return result, nil
		}
	}
}
