package artist

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/lockview"
)

// RetractOptions are the arguments of Retract.
type RetractOptions struct {
	Path string
	// Revision, which may be abbreviated, is the oldest link to void. It defaults to the head.
	Revision string
	Scope    string
	Reason   string
}

// Retract voids the trailing links of a file's chain. The ledger records the
// attempt, so that repeating it after an unknown outcome voids no further link.
func (s *Session) Retract(ctx context.Context, options RetractOptions) (ChainResult, error) {
	result := ChainResult{Freshness: newFreshness(time.Now(), false)}
	path, err := s.parseFile(options.Path)
	if err != nil {
		return result, err
	}
	if _, err := s.connect(ctx); err != nil {
		return result, err
	}
	chain, _, err := s.fetchChain(ctx, options.Scope, path)
	if err != nil {
		return result, err
	}
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return result, err
	}
	ledgerKey := chain.Scope + ":" + string(filekey.FromPath(path))
	request, err := buildRetractRequest(chain, path, options)
	switch {
	case isRetractedFrom(chain, ledger.Retracting[ledgerKey]) && request.Revision == "":
		s.notifyInfo("Your previous retract of " + explain.FormatName(path) + " took effect, so nothing more was retracted.")
		result.Chain, err = chain, nil
	case err != nil:
		return result, err
	default:
		if err := s.store.UpdateLedger(func(ledger *lockview.Ledger) { ledger.Retracting[ledgerKey] = request.ExpectedHead }); err != nil {
			return result, err
		}
		if result.Chain, err = s.server.Retract(ctx, request); client.IsRetryable(err) {
			return result, err
		}
	}
	return result, cmp.Or(err, s.store.UpdateLedger(func(ledger *lockview.Ledger) { delete(ledger.Retracting, ledgerKey) }))
}

// isRetractedFrom reports whether chain has revision, and it and all later links are void.
func isRetractedFrom(chain api.Chain, revision string) bool {
	index := slices.IndexFunc(chain.Links, func(link api.Link) bool { return link.Revision == revision })
	return index >= 0 && !slices.ContainsFunc(chain.Links[index:], func(link api.Link) bool { return !link.Void })
}

func buildRetractRequest(chain api.Chain, path string, options RetractOptions) (api.RetractRequest, error) {
	request := api.RetractRequest{Scope: chain.Scope, Path: path, Reason: options.Reason}
	matchCount := 0
	for _, link := range chain.Links {
		if link.Void {
			continue
		}
		request.ExpectedHead = link.Revision
		if options.Revision != "" && strings.HasPrefix(link.Revision, strings.ToLower(options.Revision)) {
			request.Revision = cmp.Or(request.Revision, link.Revision)
			matchCount++
		}
	}
	if options.Revision != "" && matchCount != 1 {
		return request, refuse(CodeUsage, explain.FormatName(options.Revision)+" does not name exactly one edit of "+explain.FormatName(path)+".",
			"List its edits:  git causal log "+explain.QuotePaths(path))
	}
	return request, nil
}
