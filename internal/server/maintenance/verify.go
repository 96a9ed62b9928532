package maintenance

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// maxProblemCount bounds the problems that one replica reports.
const maxProblemCount = 100

type verifyRequest struct {
	api.VerifyRequest
	Sequence uint64 `json:"sequence"`
}

// Verify commits a checkpoint, has every replica check its own copy of the state
// as of that command and the objects that it names, and compares their digests.
func (s *Service) Verify(ctx context.Context, request api.VerifyRequest) (api.VerifyReport, error) {
	recordErr := s.RecordAwaitedLFS(ctx)
	sequence, err := s.config.Database.Update(ctx, func(txn *state.Txn) error {
		txn.RequestCheckpoint()
		return nil
	})
	if err != nil {
		return api.VerifyReport{}, err
	}
	replicas := callMembers(ctx, s, pathVerify, verifyRequest{request, sequence}, s.verifyReplica, func(name string, err error) api.ReplicaVerification {
		return api.ReplicaVerification{Name: name, Problems: []string{"not verified: " + err.Error()}}
	})
	problems := listProblems(replicas)
	if recordErr != nil {
		problems = append(problems, recordErr.Error())
	}
	return api.VerifyReport{Sequence: sequence, Replicas: replicas, Problems: problems}, nil
}

func listProblems(replicas []api.ReplicaVerification) []string {
	problems := slices.Concat(
		compareDigests("locks and chains", replicas, func(replica api.ReplicaVerification) string { return replica.ChainsDigest }),
		compareDigests("refs, scopes or accounts", replicas, func(replica api.ReplicaVerification) string { return replica.StateDigest }),
	)
	for _, replica := range replicas {
		for _, problem := range replica.Problems {
			problems = append(problems, "replica "+replica.Name+": "+problem)
		}
	}
	return append([]string{}, problems...) // An empty list is [] in JSON.
}

// compareDigests returns a problem that groups the replicas by digest, unless
// those that answered agree.
func compareDigests(subject string, replicas []api.ReplicaVerification, getDigest func(api.ReplicaVerification) string) []string {
	var digests, groups []string
	for _, replica := range replicas {
		digest := getDigest(replica)
		if index := slices.Index(digests, digest); index >= 0 {
			groups[index] += ", " + replica.Name
		} else if digest != "" {
			digests, groups = append(digests, digest), append(groups, replica.Name)
		}
	}
	if len(groups) < 2 {
		return nil
	}
	return []string{fmt.Sprintf("the replicas differ in %s: %s", subject, strings.Join(groups, " against "))}
}

func (s *Service) verifyReplica(ctx context.Context, _ string, request verifyRequest) (api.ReplicaVerification, error) {
	database := s.config.Database
	if err := database.ReadBarrier(ctx); err != nil {
		return api.ReplicaVerification{}, err
	}
	check := replicaCheck{
		objects: s.config.Objects, report: api.ReplicaVerification{Name: s.config.GetStatus().Name}, absentLinks: map[string][]oid.ID{},
	}
	var repositories []string
	// The state comes first, because hashing objects may take far longer than a
	// checkpoint should keep the state from being compacted.
	err := database.ReadCheckpoint(request.Sequence, func(view *state.View) error {
		digest := view.ComputeDigest()
		check.report.ChainsDigest, check.report.StateDigest, check.report.RecordCount = digest.Chains, digest.Other, digest.RecordCount
		for repository := range state.Repositories.Scan(view) {
			repositories = append(repositories, repository.Name)
			if err := check.checkRecords(ctx, view, repository.Name); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return api.ReplicaVerification{}, err
	}
	for _, repository := range repositories {
		check.checkObjects(ctx, repository, !request.IsQuick)
	}
	return check.report, ctx.Err()
}

// replicaCheck collects one replica's findings.
type replicaCheck struct {
	objects *objectsync.Service
	report  api.ReplicaVerification
	// absentLinks are, by repository, the objects of links that the Git store
	// lacked before it was repaired.
	absentLinks map[string][]oid.ID
}

func (c *replicaCheck) addProblem(repository, format string, arguments ...any) {
	if len(c.report.Problems) < maxProblemCount {
		c.report.Problems = append(c.report.Problems, "repository "+repository+": "+fmt.Sprintf(format, arguments...))
	}
}

func (c *replicaCheck) checkRecords(ctx context.Context, view *state.View, repository string) error {
	keys := state.RepositoryKeys(repository)
	c.report.GitTipCount += len(gitsync.ListRoots(view, repository))
	for record := range keys.LFSObjects().Scan(view) {
		c.report.LFSObjectCount++
		c.report.LFSByteCount += record.Size
	}
	git, err := c.objects.Git.GetRepository(repository)
	if err != nil {
		return err
	}
	for scope := range keys.Scopes().Scan(view) {
		for file := range view.ScanFiles(repository, scope.Name, "") {
			if err := ctx.Err(); err != nil {
				return err
			}
			c.checkChain(view, git, file)
		}
	}
	return nil
}

// checkChain checks that a file's links are numbered without gaps and include its head.
func (c *replicaCheck) checkChain(view *state.View, git *gitstore.Repository, file *state.VersionedFile) {
	if file.LinkCount <= 1 {
		return // Link 0 is stored only as the head.
	}
	linkCount, hasHead := 0, false
	for link := range file.Links().Scan(view) {
		if link.Index != linkCount {
			break
		}
		linkCount++
		hasHead = hasHead || link.Index == file.Head.Index && link.Revision == file.Head.Revision && link.Content == file.Head.Content
		for _, id := range []oid.ID{link.Revision, link.Content} {
			if !id.IsZero() && !git.HasObject(id) {
				c.absentLinks[file.Repository] = append(c.absentLinks[file.Repository], id)
			}
		}
	}
	c.report.LinkCount += max(linkCount-1, 0)
	if linkCount != file.LinkCount || !hasHead {
		c.addProblem(file.Repository, "the chain of %q in scope %q has %d consecutive links of %d, and its head is link %d",
			file.Path, file.Scope, linkCount, file.LinkCount, file.Head.Index)
	}
}

func (c *replicaCheck) checkObjects(ctx context.Context, repository string, shouldHash bool) {
	found, err := c.objects.Scrubber.CheckObjects(ctx, repository, shouldHash)
	c.report.CorruptCount += found.CorruptCount
	c.report.FetchedCount += found.FetchedCount
	for _, problem := range found.Problems {
		c.addProblem(repository, "%s", problem)
	}
	if err != nil {
		c.addProblem(repository, "LFS store: %v", err)
	}
	// The refs and retired tips, which are present now, must reach every link.
	if git, err := c.objects.Git.GetRepository(repository); err == nil {
		for _, id := range c.absentLinks[repository] {
			if !git.HasObject(id) {
				c.addProblem(repository, "Git object %s of a link is absent", id)
			}
		}
	}
}
