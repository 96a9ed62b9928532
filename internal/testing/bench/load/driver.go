// Package load drives the workloads "crunch" and "mixed" against a loaded
// repository and checks every answer.
//
// The load is open loop: requests start at the times of a Poisson process,
// however slowly the server answers, and latency counts from the scheduled
// time. A request that fails without a decision is repeated at the next office
// with the same request id, and the repetitions count toward its latency.
//
// A Driver must be the repository's only writer.
package load

import (
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

// LockService is a lock server as one office sees it. Errors are as package protocol describes them.
type LockService interface {
	Lock(user *protocol.User, request protocol.LockRequest) (lockID string, err error)
	Release(user *protocol.User, lockID, requestID string) error
}

// Office is a replica together with the clients that use it.
type Office struct {
	Name  string
	Locks LockService
	// Endpoint and URL are unset in a Target with IsLockOnly.
	Endpoint *protocol.Endpoint
	URL      string
}

// Target is a running server.
type Target struct {
	Offices    []Office
	Repository string
	// Users have the write role. StandingUser has it too, and is not among them.
	Users        []*protocol.User
	StandingUser *protocol.User
	// IsLockOnly marks another product, which has locks but no chains.
	IsLockOnly bool
}

// NewClient returns an API client of one office that does not retry.
func (t *Target) NewClient(office int, user *protocol.User) *client.Client {
	apiClient, err := client.New(client.Config{
		ReplicaURLs: []string{t.Offices[office].URL}, Repository: t.Repository,
		User: user.Name, Token: user.Token, HTTPClient: sharedHTTPClient,
	})
	if err != nil {
		panic(err) // protocol.NewEndpoint has accepted the URL.
	}
	return apiClient
}

// CloseIdleConnections lets a replica stop without waiting for connections that never sent a request.
func (t *Target) CloseIdleConnections() {
	sharedHTTPClient.CloseIdleConnections()
	for _, office := range t.Offices {
		office.Endpoint.Close()
	}
}

// sharedHTTPClient keeps enough idle connections for the concurrent uploads.
var sharedHTTPClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 512, IdleConnTimeout: 20 * time.Second}}

// Driver holds the state that outlives one run: the record and the working branches.
type Driver struct {
	Target
	Repository *repogen.Repository
	Record     *record.Record

	// workingBranches is parallel to the start of Repository.Branches.
	workingBranches []*Branch
	branchesByName  map[string]*Branch
	// idleBranches holds the working branches that no edit cycle uses.
	idleBranches chan *Branch

	standingGrants  []*record.LockRequest
	fileUses        map[int]fileUse
	requestIDPrefix string
	randomCount     uint64
	watcherPID      atomic.Int64
	serialNumber    atomic.Uint64
	// runTimeout is the longest duration of the current run, if its DrainTimeout exceeds protocol.RetryTimeout, or else 0.
	runTimeout atomic.Int64
	// lacksLandOption is set once the server has refused api.PushOptionLand as unknown.
	lacksLandOption atomic.Bool
	// UndecidedSubmits counts the attempts of submits that got no definite answer.
	UndecidedSubmits UndecidedCounts
}

// NewDriver returns a driver for a target that holds exactly the generated repository.
func NewDriver(target Target, repository *repogen.Repository) *Driver {
	driver := &Driver{
		Target: target, Repository: repository, Record: record.New(),
		fileUses:        map[int]fileUse{},
		branchesByName:  map[string]*Branch{},
		idleBranches:    make(chan *Branch, repository.Size.WorkingBranchCount),
		requestIDPrefix: strconv.FormatUint(rand.Uint64(), 36) + "-",
	}
	for _, generated := range repository.Branches[:repository.Size.WorkingBranchCount] {
		branch := NewBranch(generated.Name, Commit{ID: generated.Tip, Tree: generated.Tree})
		branch.Origin = generated
		driver.workingBranches = append(driver.workingBranches, branch)
		driver.branchesByName[branch.Name] = branch
		driver.idleBranches <- branch
	}
	return driver
}

// NewRequestID returns an id that no other request has.
func (d *Driver) NewRequestID() string {
	return d.requestIDPrefix + strconv.FormatUint(d.serialNumber.Add(1), 36)
}

// newRandom returns the next of the generators that the seed determines.
func (d *Driver) newRandom() *rand.Rand {
	d.randomCount++
	return rand.New(rand.NewPCG(d.Repository.Seed, d.randomCount))
}

// OpenFile returns the history of a file in the default scope.
func (d *Driver) OpenFile(file int) *record.File {
	return d.Record.OpenFile(record.FileKey{Scope: api.DefaultScope, File: file}, d.Repository.GetPath)
}

// Retry is protocol.Retry over the target's offices. It abandons no request for which the run would still wait,
// because the record could then not explain the answers that depend on that request.
func (d *Driver) Retry(office int, attempt func(office int) error) (isUncertain bool, err error) {
	return protocol.RetryWithin(max(protocol.RetryTimeout, time.Duration(d.runTimeout.Load())), office, len(d.Offices), attempt)
}
