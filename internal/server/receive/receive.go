package receive

import (
	"context"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// resolvePrivateSubmit turns a submit to a private branch into the creation of that branch.
// After a push to the branch's own name, Git would keep a remote-tracking ref of it.
func resolvePrivateSubmit(commands []gitproto.Command) []gitproto.Command {
	if len(commands) != 1 || !refname.IsPrivate(refname.GetTarget(commands[0])) {
		return commands
	}
	command := commands[0]
	command.Ref = refname.GetTarget(command)
	return []gitproto.Command{command}
}

// Push applies all commands of push or none. It returns the lines to show to the
// pusher, with a refusal too.
//
// A push to api.SubmitRefPrefix + branch is a submit. Without a majority, a push that
// affects no unmergeable file is accepted as provisional.
func (s *Service) Push(ctx context.Context, request evaluation.Request, input push.Input) (messages []string, err error) {
	if err := s.Evaluator.Authorize(ctx, request, state.RoleWrite); err != nil {
		return nil, err
	}
	options, err := push.ParseOptions(input.Options)
	if err != nil {
		return nil, err
	}
	input.Commands = resolvePrivateSubmit(input.Commands)
	isSubmit, err := validateCommands(input.Commands)
	if err != nil {
		return nil, err
	}
	if err := s.Objects.Git.CheckGitDirectory(); err != nil {
		return nil, evaluation.ConvertError(err)
	}
	if err := s.Provisional.WaitForEarlierPushes(ctx, request.Repository, input.Commands); err != nil {
		return nil, err
	}
	switch {
	case options.IsImport && isSubmit:
		err = api.Refusef(api.CodeInvalid, "An import cannot be a submit.")
	case options.IsImport:
		messages, err = s.importRefs(ctx, request, input, options)
	case isSubmit:
		messages, err = s.Submits.RouteSubmit(ctx, request, input, options)
	default:
		messages, err = s.pushRefs(ctx, request, input, options)
	}
	return append(messages, s.Provisional.ListNotices(request)...), evaluation.ConvertError(err)
}

func validateCommands(commands []gitproto.Command) (isSubmit bool, err error) {
	isSeen := make(map[string]bool, len(commands))
	for _, command := range commands {
		if err := refname.Validate(command.Ref); err != nil {
			return false, err
		}
		isSubmit = strings.HasPrefix(command.Ref, api.SubmitRefPrefix)
		switch {
		case isSeen[command.Ref]:
			return false, api.Refusef(api.CodeInvalid, "The push names %s twice.", command.Ref)
		case isSubmit && (len(commands) > 1 || command.New.IsZero()):
			return false, api.Refusef(api.CodeInvalid, "A push to %s submits one commit, and can name no other ref.", command.Ref)
		case strings.HasPrefix(command.Ref, refname.RemoteTrackingPrefix) && !command.New.IsZero():
			return false, explain.RefuseRemoteTrackingRef(command.Ref)
		case strings.HasPrefix(command.Ref, refname.DivergedPrefix) && !command.New.IsZero():
			return false, api.Refusef(api.CodeInvalid, "Refs under %s can only be deleted.", refname.DivergedPrefix)
		}
		isSeen[command.Ref] = true
	}
	return isSubmit, nil
}

func (s *Service) pushRefs(ctx context.Context, request evaluation.Request, input push.Input, options push.Options) ([]string, error) {
	// An import may have accepted the lost history.
	input.IsImport = input.IsImport || s.restoresLostTips(request.Repository, input.Commands)
	incoming, _, err := s.Pushes.ReceivePack(ctx, request.Repository, input)
	if err != nil {
		return nil, err
	}
	defer incoming.Discard()
	if err := s.Objects.Git.StoreLostObjects(request.Repository, incoming); err != nil {
		return nil, err
	}
	s.Provisional.WaitForForkPoints(ctx, request, input.Commands, incoming)
	attempt := &push.Attempt{Commands: input.Commands, Options: options, Incoming: incoming, StartSequence: s.Database.GetSequence()}
	attempt.Prepared = s.Pushes.PreparePush(ctx, request, attempt, nil)
	if err := s.Pauses.WaitForPauses(ctx, request.Repository, input.Commands); err != nil {
		return nil, err
	}
	err = s.Evaluator.Update(ctx, request, state.RoleWrite, attempt.Evaluate)
	if code := api.GetCode(err); code == api.CodeNoQuorum || code == api.CodeOutcomeUnknown {
		messages, err := s.Provisional.PushProvisionally(ctx, request, attempt, err)
		if err != nil {
			return nil, err
		}
		return append(messages, s.Provisional.DescribeProvisionalScopes(request.Repository, input.Commands)...), nil
	}
	if err != nil {
		return nil, err
	}
	s.Pushes.FinishPush(ctx, request, attempt)
	return append(attempt.Messages, s.describeOrphanedEdits(ctx, request, attempt.Plan)...), nil
}
