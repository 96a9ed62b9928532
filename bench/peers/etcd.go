package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/connectivity"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/report"
)

const (
	// connectionsPerMember keeps one gRPC connection's reader from being the limit.
	connectionsPerMember = 8
	etcdRequestTimeout   = 5 * time.Second
)

// etcdMember is one member, and a load.LockService in which a lock is a key
// created by compare-and-swap. There is no authentication and no causal check.
type etcdMember struct {
	*server
	clientAddress, peerAddress, advertisedAddress string

	clients      []*clientv3.Client
	requestCount atomic.Uint64
}

func (m *etcdMember) commit(comparison clientv3.Cmp, success clientv3.Op, failure ...clientv3.Op) (*clientv3.TxnResponse, error) {
	client := m.clients[m.requestCount.Add(1)%connectionsPerMember]
	if client.ActiveConnection().GetState() == connectivity.TransientFailure {
		return nil, api.Refusef(api.CodeUnavailable, "%s is down", m.name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), etcdRequestTimeout)
	defer cancel()
	response, err := client.Txn(ctx).If(comparison).Then(success).Else(failure...).Commit()
	if err != nil {
		return nil, api.Refusef(api.CodeOutcomeUnknown, "%s: %v", m.name, err)
	}
	return response, nil
}

func formatLockID(revision int64, key string) string {
	return strconv.FormatInt(revision, 10) + " " + key
}

// Lock implements load.LockService.
func (m *etcdMember) Lock(user *protocol.User, request protocol.LockRequest) (string, error) {
	key := request.Scope + "/" + request.Path
	response, err := m.commit(clientv3.Compare(clientv3.CreateRevision(key), "=", 0), clientv3.OpPut(key, user.Name), clientv3.OpGet(key))
	if err != nil {
		return "", err
	}
	if response.Succeeded {
		return formatLockID(response.Header.Revision, key), nil
	}
	entry := response.Responses[0].GetResponseRange().Kvs[0]
	lock := &api.Lock{ID: formatLockID(entry.CreateRevision, key), Owner: api.Owner{Name: string(entry.Value)}}
	if lock.Owner.Name == user.Name {
		return lock.ID, nil // An earlier attempt took effect.
	}
	return "", &api.Refusal{Code: api.CodeHeld, Lock: lock}
}

// Release implements load.LockService.
func (m *etcdMember) Release(_ *protocol.User, lockID, _ string) error {
	revisionText, key, _ := strings.Cut(lockID, " ")
	revision, err := strconv.ParseInt(revisionText, 10, 64)
	if err != nil {
		return err
	}
	response, err := m.commit(clientv3.Compare(clientv3.CreateRevision(key), "=", revision), clientv3.OpDelete(key))
	if err == nil && !response.Succeeded {
		return api.Refusef(api.CodeNotFound, "lock %s is not live", lockID)
	}
	return err
}

// etcdCluster is three members with the proxies between them.
type etcdCluster struct {
	members []*etcdMember
	closers []io.Closer
}

func (e *etcdCluster) stop() {
	for _, closer := range e.closers {
		_ = closer.Close()
	}
	for _, member := range e.members {
		if member.server != nil {
			member.kill()
		}
	}
}

func (c *comparison) measureEtcd(ctx context.Context, result *report.Report) error {
	cluster := &etcdCluster{}
	defer cluster.stop()
	if err := cluster.start(ctx, c); err != nil {
		return err
	}
	target := load.Target{IsLockOnly: true}
	var servers []*server
	for index, member := range cluster.members {
		target.Offices, servers = append(target.Offices, load.Office{Name: officeNames[index], Locks: member}), append(servers, member.server)
	}
	for index := range c.scale.UserCount {
		target.Users = append(target.Users, protocol.NewUser("artist"+strconv.Itoa(index), ""))
	}
	driver, processes := load.NewDriver(target, c.repository), listProcesses(servers...)
	if c.isSelected(benchmarkCrunch) {
		if err := addLatencyRun(ctx, result, driver, c.workload, processes); err != nil {
			return err
		}
	}
	if c.isSelected(benchmarkSaturate) {
		if err := result.AddSaturation(ctx, driver, "etcd", c.workload.LockRate, processes); err != nil {
			return err
		}
	}
	if !c.isSelected(benchmarkFailover) {
		return nil
	}
	workload := c.workload
	workload.During = func(ctx context.Context) error {
		if err := cluster.moveLeaderToFirst(ctx); err != nil {
			return err
		}
		defer cluster.members[0].kill()
		return load.Sleep(ctx, workload.Duration/3)
	}
	run, err := report.MeasureRun(ctx, driver, "locks with a leader kill", workload, processes)
	if err != nil {
		return err
	}
	result.AddRun(run)
	result.AddFigure("longest gap in grants", run.LongestGrantGap, "ms")
	return nil
}

func (e *etcdCluster) start(ctx context.Context, c *comparison) (err error) {
	for range officeNames {
		member := &etcdMember{}
		for _, address := range []*string{&member.clientAddress, &member.peerAddress, &member.advertisedAddress} {
			if *address, err = findFreeAddress(); err != nil {
				return err
			}
		}
		if !c.hasLinks() {
			member.advertisedAddress = member.peerAddress
		}
		e.members = append(e.members, member)
	}
	var initialCluster []string
	for index, member := range e.members {
		initialCluster = append(initialCluster, officeNames[index]+"=http://"+member.advertisedAddress)
		if c.hasLinks() {
			if err := e.emulateLinksTo(c, index); err != nil {
				return err
			}
		}
	}
	for index := range e.members {
		if err := e.startMember(c, index, strings.Join(initialCluster, ",")); err != nil {
			return err
		}
	}
	return load.WaitUntil(ctx, startTimeout, func() error { return e.moveLeaderToFirst(ctx) })
}

func (e *etcdCluster) emulateLinksTo(c *comparison, to int) error {
	targets := map[string]string{}
	for from, sender := range e.members {
		address, err := c.listenAcrossLink(from, to, e.members[to].peerAddress)
		if err != nil {
			return err
		}
		targets["http://"+sender.advertisedAddress] = address
	}
	listener, err := net.Listen("tcp", e.members[to].advertisedAddress)
	if err != nil {
		return err
	}
	e.closers = append(e.closers, listener)
	go routePeers(listener, targets, e.members[to].peerAddress)
	return nil
}

func (e *etcdCluster) startMember(c *comparison, index int, initialCluster string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	member, name := e.members[index], officeNames[index]
	commandLine := []string{
		self, "etcd-member", "--name", name, "--data-dir", filepath.Join(c.scratchDirectory, "etcd-"+name), "--initial-cluster", initialCluster,
		"--client", member.clientAddress, "--peer", member.peerAddress, "--advertise", member.advertisedAddress,
	}
	if c.hasLinks() {
		// etcd's tuning guide asks for a heartbeat of about the longest round trip, and an election timeout of ten.
		commandLine = append(commandLine, "--heartbeat-ms=140", "--election-ms=1400")
	}
	started, err := startServer("member "+name, newCommand(c.cores[index], commandLine...))
	if err != nil {
		return err
	}
	member.server = started
	for range connectionsPerMember {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.clientAddress}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		member.clients, e.closers = append(member.clients, client), append(e.closers, client)
	}
	return nil
}

// moveLeaderToFirst gives etcd its best placement: the first office has the shortest trips.
func (e *etcdCluster) moveLeaderToFirst(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdRequestTimeout)
	defer cancel()
	var firstID uint64
	for index, member := range e.members {
		status, err := member.clients[0].Status(ctx, member.clientAddress)
		if err != nil {
			return err
		}
		if index == 0 {
			firstID = status.Header.MemberId
		}
		if status.Leader == status.Header.MemberId {
			_, err = member.clients[0].MoveLeader(ctx, firstID)
			return err
		}
	}
	return fmt.Errorf("none of the %d members is the leader", len(e.members))
}
