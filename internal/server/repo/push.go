package repo

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// smallPackSize is the size in bytes up to which a received pack is held in
// memory, so that it can be read again after this replica has caught up.
const smallPackSize = 1 << 20

// Push is a request to update refs atomically.
type Push struct {
	Commands []gitproto.Command
	// Options holds the values of "git push -o".
	Options []string
	// Pack is nil if the push only deletes.
	Pack io.Reader
	// isJournaled is set if Pack is from the journal, and so has passed the checks of a client's pack.
	isJournaled bool
	// isImport selects the checks of Pack.
	isImport bool
}

type pushOptions struct {
	scope     string
	unlock    bool
	overwrite bool
	land      bool
	isBulk    bool
	// parentScope is the argument of api.PushOptionParentScope.
	parentScope string
	// reportsVersion is api.PushOptionVersion.
	reportsVersion bool
	// The rest is for "causald import".
	isImport, isDryRun, allowsMissingLFS bool
	// importScopes joins the arguments of api.PushOptionImportScopes.
	importScopes string
}

func parsePushOptions(values []string) (pushOptions, error) {
	var options pushOptions
	for _, value := range values {
		name, argument, _ := strings.Cut(value, "=")
		switch name, argument = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(argument); {
		case name == api.PushOptionUnlock && argument == "":
			options.unlock = true
		case name == api.PushOptionOverwrite && argument == "":
			options.overwrite = true
		case name == api.PushOptionLand && argument == "":
			options.land = true
		case name == api.PushOptionVersion && argument == "":
			options.reportsVersion = true
		case name == api.PushOptionBulk && argument == "":
			options.isBulk = true
		case name == api.PushOptionScope && argument != "":
			options.scope = argument
		case name == api.PushOptionParentScope && argument != "":
			options.parentScope = argument
		case name == api.PushOptionImport && (argument == "" || argument == api.ImportDryRun || argument == api.ImportAllowMissingLFS):
			options.isImport = true
			options.isDryRun = options.isDryRun || argument == api.ImportDryRun
			options.allowsMissingLFS = options.allowsMissingLFS || argument == api.ImportAllowMissingLFS
		case name == api.PushOptionImportScopes && slices.Contains(values, api.PushOptionImport):
			options.importScopes += " " + argument
		default:
			return options, api.Refusef(api.CodeInvalid,
				"Push option %q is unknown. The options are unlock, overwrite, land, bulk and scope=NAME.", value)
		}
	}
	return options, nil
}

// Push applies all commands of push or none. It returns the lines to show to the
// pusher, with a refusal too.
//
// A push to api.SubmitRefPrefix + branch is a submit. Without a majority, a push that
// affects no unmergeable file is accepted as provisional.
func (s *Service) Push(ctx context.Context, request Request, push Push) (messages []string, err error) {
	if err := s.authorize(ctx, request, state.RoleWrite); err != nil {
		return nil, err
	}
	options, err := parsePushOptions(push.Options)
	if err != nil {
		return nil, err
	}
	push.Commands = resolvePrivateSubmit(push.Commands)
	isSubmit, err := validateCommands(push.Commands)
	if err != nil {
		return nil, err
	}
	if err := s.objects.CheckGitDirectory(); err != nil {
		return nil, convertError(err)
	}
	if err := s.waitForEarlierPushes(ctx, request.Repository, push.Commands); err != nil {
		return nil, err
	}
	switch {
	case options.isImport && isSubmit:
		err = api.Refusef(api.CodeInvalid, "An import cannot be a submit.")
	case options.isImport:
		messages, err = s.importRefs(ctx, request, push, options)
	case isSubmit:
		messages, err = s.routeSubmit(ctx, request, push, options)
	default:
		messages, err = s.pushRefs(ctx, request, push, options)
	}
	return append(messages, s.ListNotices(request)...), convertError(err)
}

func validateCommands(commands []gitproto.Command) (isSubmit bool, err error) {
	isSeen := make(map[string]bool, len(commands))
	for _, command := range commands {
		if err := validateRefName(command.Ref); err != nil {
			return false, err
		}
		isSubmit = strings.HasPrefix(command.Ref, api.SubmitRefPrefix)
		switch {
		case isSeen[command.Ref]:
			return false, api.Refusef(api.CodeInvalid, "The push names %s twice.", command.Ref)
		case isSubmit && (len(commands) > 1 || command.New.IsZero()):
			return false, api.Refusef(api.CodeInvalid, "A push to %s submits one commit, and can name no other ref.", command.Ref)
		case strings.HasPrefix(command.Ref, remoteTrackingPrefix) && !command.New.IsZero():
			return false, explain.RefuseRemoteTrackingRef(command.Ref)
		case strings.HasPrefix(command.Ref, DivergedPrefix) && !command.New.IsZero():
			return false, api.Refusef(api.CodeInvalid, "Refs under %s can only be deleted.", DivergedPrefix)
		}
		isSeen[command.Ref] = true
	}
	return isSubmit, nil
}

func (s *Service) pushRefs(ctx context.Context, request Request, push Push, options pushOptions) ([]string, error) {
	// An import may have accepted the lost history.
	push.isImport = push.isImport || s.restoresLostTips(request.Repository, push.Commands)
	incoming, _, err := s.receivePack(ctx, request.Repository, push)
	if err != nil {
		return nil, err
	}
	defer incoming.Discard()
	if err := s.objects.StoreLostObjects(request.Repository, incoming); err != nil {
		return nil, err
	}
	s.waitForForkPoints(ctx, request, push.Commands, incoming)
	attempt := &pushAttempt{commands: push.Commands, options: options, incoming: incoming, startSequence: s.database.GetSequence()}
	attempt.prepared = s.preparePush(ctx, request, attempt, nil)
	if err := s.sequencers.waitForPauses(ctx, request.Repository, push.Commands); err != nil {
		return nil, err
	}
	err = s.update(ctx, request, state.RoleWrite, attempt.evaluate)
	if code := api.GetCode(err); code == api.CodeNoQuorum || code == api.CodeOutcomeUnknown {
		messages, err := s.pushProvisionally(ctx, request, attempt, err)
		if err != nil {
			return nil, err
		}
		return append(messages, s.describeProvisionalScopes(request.Repository, push.Commands)...), nil
	}
	if err != nil {
		return nil, err
	}
	s.finishPush(ctx, request, attempt)
	return append(attempt.messages, s.describeStrandedEdits(ctx, request, attempt.plan)...), nil
}

// describeProvisionalScopes names the scope that the journal has for each branch that commands create.
// It omits an inferred scope, which the replay can override and the client must therefore not record.
func (s *Service) describeProvisionalScopes(repository string, commands []gitproto.Command) (messages []string) {
	entries := s.listOrderedEntries(repository)
	for _, command := range commands {
		if !isBranchCreation(command) || len(messages) == maxScopeMessages {
			continue
		}
		for entry, update := range iterateUpdates(entries, command.Ref) {
			if update.OldTip.IsZero() && update.NewBranchScope != "" && hasNamedScope(entry) {
				messages = append(messages, api.FormatBranchScopePrefix(state.GetBranchName(command.Ref))+update.NewBranchScope+".")
				break
			}
		}
	}
	return messages
}

// receivePack reads the pack into a quarantine. The pack may build on commits
// that another replica accepted and this one does not have yet.
func (s *Service) receivePack(ctx context.Context, name string, push Push) (incoming *gitstore.Incoming, isSmall bool, err error) {
	repository, err := s.objects.GetRepository(name)
	if err != nil {
		return nil, false, err
	}
	if push.Pack == nil {
		return repository.NewIncoming(), true, nil
	}
	start, isSmall, err := readPackStart(push.Pack)
	if err != nil {
		return nil, false, err
	}
	receive := repository.Receive
	if push.isJournaled {
		receive = repository.ReceiveAccepted
	} else if push.isImport {
		receive = repository.ReceiveImported
	}
	if isSmall {
		incoming, err = s.receiveSmallPack(ctx, name, receive, start)
	} else if err = s.catchUpObjects(ctx, name); err == nil {
		incoming, err = receive(ctx, io.MultiReader(bytes.NewReader(start), push.Pack))
	}
	return incoming, isSmall, refuseMissingObject(err)
}

// readPackStart reads up to smallPackSize bytes, and reports whether they are the whole pack.
func readPackStart(pack io.Reader) (start []byte, isWhole bool, err error) {
	if start, err = io.ReadAll(io.LimitReader(pack, smallPackSize)); err != nil {
		return nil, false, refuseIncompletePack(err)
	}
	return start, len(start) < smallPackSize, nil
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
	if isReceived, err := s.objects.HasReceivedObject(ctx, name, id); isReceived || err != nil {
		return err
	}
	if !s.getStatus().HasQuorum {
		return api.Refusef(api.CodeNoQuorum, "%v\n"+api.MissingBasePrefix+"%s", state.RefuseWithoutQuorum(consensus.ErrNoQuorum), id)
	}
	if isRepeated {
		if err := s.catchUpObjects(ctx, name); err != nil {
			return err
		}
	}
	return s.objects.EnsureObjects(ctx, name, id)
}

// catchUpObjects waits for the objects of every push acknowledged so far, or
// for those that this replica knows of if it has no majority.
func (s *Service) catchUpObjects(ctx context.Context, name string) error {
	_ = s.database.ReadBarrier(ctx) // Without a majority the push can still be provisional.
	_, err := s.objects.ListServableRefs(ctx, name)
	return err
}

// refuseMissingObject blames the client for an object that no replica has.
func refuseMissingObject(err error) error {
	if missing, ok := errors.AsType[*gitstore.MissingObjectError](err); ok {
		return api.Refusef(api.CodeMissingObject,
			"The push needs object %s, which is missing from the pack and the server.\n"+
				"If this clone is shallow, complete it first:  git fetch --unshallow", missing.ID)
	}
	return err
}

func listNewTips(commands []gitproto.Command) []oid.ID {
	var tips []oid.ID
	for _, command := range commands {
		if !command.New.IsZero() {
			tips = append(tips, command.New)
		}
	}
	return tips
}
