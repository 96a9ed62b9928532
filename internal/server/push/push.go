package push

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// SmallPackSize is the size in bytes up to which a received pack is held in
// memory, so that it can be read again after this replica has caught up.
const SmallPackSize = 1 << 20

// Input is a request to update refs atomically.
type Input struct {
	Commands []gitproto.Command
	// Options holds the values of "git push -o".
	Options []string
	// Pack is nil if the push only deletes.
	Pack io.Reader
	// IsJournaled is set if Pack is from the journal, and so has passed the checks of a client's pack.
	IsJournaled bool
	// IsImport selects the checks of Pack.
	IsImport bool
}

// Options are the parsed values of "git push -o".
type Options struct {
	Scope     string
	Unlock    bool
	overwrite bool
	land      bool
	isBulk    bool
	// LandedCommits are the arguments of api.PushOptionLand.
	LandedCommits []oid.ID
	// ParentScope is the argument of api.PushOptionParentScope.
	ParentScope string
	// reportsVersion is api.PushOptionVersion.
	reportsVersion bool
	// The rest is for "causald import".
	IsImport, IsDryRun, AllowsMissingLFS bool
	// importScopes joins the arguments of api.PushOptionImportScopes.
	importScopes string
}

// ParseOptions refuses an unknown option.
func ParseOptions(values []string) (Options, error) {
	var options Options
	for _, value := range values {
		name, argument, _ := strings.Cut(value, "=")
		switch name, argument = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(argument); {
		case name == api.PushOptionUnlock && argument == "":
			options.Unlock = true
		case name == api.PushOptionOverwrite && argument == "":
			options.overwrite = true
		case name == api.PushOptionLand && argument == "":
			options.land = true
		case name == api.PushOptionLand:
			commit, err := oid.Parse(strings.ToLower(argument))
			if err != nil || commit.IsZero() {
				return options, api.Refusef(api.CodeInvalid, "Push option %q needs a full commit id of 40 digits.", value)
			}
			options.LandedCommits = append(options.LandedCommits, commit)
		case name == api.PushOptionVersion && argument == "":
			options.reportsVersion = true
		case name == api.PushOptionBulk && argument == "":
			options.isBulk = true
		case name == api.PushOptionScope && argument != "":
			options.Scope = argument
		case name == api.PushOptionParentScope && argument != "":
			options.ParentScope = argument
		case name == api.PushOptionImport && (argument == "" || argument == api.ImportDryRun || argument == api.ImportAllowMissingLFS):
			options.IsImport = true
			options.IsDryRun = options.IsDryRun || argument == api.ImportDryRun
			options.AllowsMissingLFS = options.AllowsMissingLFS || argument == api.ImportAllowMissingLFS
		case name == api.PushOptionImportScopes && slices.Contains(values, api.PushOptionImport):
			options.importScopes += " " + argument
		default:
			return options, api.Refusef(api.CodeInvalid,
				"Push option %q is unknown. The options are unlock, overwrite, land, land=COMMIT, bulk and scope=NAME.", value)
		}
	}
	return options, nil
}

// ReceivePack reads the pack into a quarantine. The pack may build on commits
// that another replica accepted and this one does not have yet.
func (s *Service) ReceivePack(ctx context.Context, name string, push Input) (incoming *gitstore.Incoming, isSmall bool, err error) {
	repository, err := s.Objects.Git.GetRepository(name)
	if err != nil {
		return nil, false, err
	}
	if push.Pack == nil {
		return repository.NewIncoming(), true, nil
	}
	start, isSmall, err := ReadPackStart(push.Pack)
	if err != nil {
		return nil, false, err
	}
	receive := repository.Receive
	if push.IsJournaled {
		receive = repository.ReceiveAccepted
	} else if push.IsImport {
		receive = repository.ReceiveImported
	}
	if isSmall {
		incoming, err = s.receiveSmallPack(ctx, name, receive, start)
	} else if err = s.catchUpObjects(ctx, name); err == nil {
		incoming, err = receive(ctx, io.MultiReader(bytes.NewReader(start), push.Pack))
	}
	return incoming, isSmall, RefuseMissingObject(err)
}

// ReadPackStart reads up to SmallPackSize bytes, and reports whether they are the whole pack.
func ReadPackStart(pack io.Reader) (start []byte, isWhole bool, err error) {
	if start, err = io.ReadAll(io.LimitReader(pack, SmallPackSize)); err != nil {
		return nil, false, RefuseIncompletePack(err)
	}
	return start, len(start) < SmallPackSize, nil
}

func (s *Service) receiveSmallPack(
	ctx context.Context, name string, receive func(context.Context, io.Reader) (*gitstore.Incoming, error), pack []byte,
) (*gitstore.Incoming, error) {
	const maxAttempts = 16
	for attempt := 1; ; attempt++ {
		incoming, err := receive(ctx, bytes.NewReader(pack))
		missing, isMissing := errors.AsType[*gitstore.MissingObjectError](err)
		if !isMissing || attempt == maxAttempts {
			return incoming, err
		}
		if err := s.ensurePackBase(ctx, name, missing.ID, attempt > 1); err != nil {
			return nil, err
		}
	}
}

// ensurePackBase waits for an object that a pack builds on. Without a majority, no ref that this replica
// advertises reaches it, so the refusal need not wait for a backlog of other packs. With isRepeated, it also waits for
// all tips: a pack on a tip that is still on its way can lack more objects than it has attempts.
func (s *Service) ensurePackBase(ctx context.Context, name string, id oid.ID, isRepeated bool) error {
	if isReceived, err := s.Objects.Git.HasReceivedObject(ctx, name, id); isReceived || err != nil {
		return err
	}
	if !s.GetStatus().HasQuorum {
		return api.Refusef(api.CodeNoQuorum, "%v\n"+api.MissingBasePrefix+"%s", state.RefuseWithoutQuorum(consensus.ErrNoQuorum), id)
	}
	if isRepeated {
		if err := s.catchUpObjects(ctx, name); err != nil {
			return err
		}
	}
	return s.Objects.Git.EnsureObjects(ctx, name, id)
}

// catchUpObjects waits for the objects of every push acknowledged so far, or
// for those that this replica knows of if it has no majority.
func (s *Service) catchUpObjects(ctx context.Context, name string) error {
	_ = s.Database.ReadBarrier(ctx) // Without a majority the push can still be provisional.
	_, err := s.Objects.Git.ListServableRefs(ctx, name)
	return err
}

// RefuseMissingObject blames the client for an object that no replica has.
func RefuseMissingObject(err error) error {
	if missing, ok := errors.AsType[*gitstore.MissingObjectError](err); ok {
		return api.Refusef(api.CodeMissingObject,
			"The push needs object %s, which is missing from the pack and the server.\n"+
				"If this clone is shallow, complete it first:  git fetch --unshallow", missing.ID)
	}
	return err
}

// ListNewTips returns the new tip of each of commands that is not a deletion.
func ListNewTips(commands []gitproto.Command) []oid.ID {
	var tips []oid.ID
	for _, command := range commands {
		if !command.New.IsZero() {
			tips = append(tips, command.New)
		}
	}
	return tips
}

// RefuseIncompletePack blames the client for a pack whose read failed with cause.
func RefuseIncompletePack(cause error) error {
	return api.Refusef(api.CodeInvalid, "The pack did not arrive whole: %v.", cause)
}
