package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"causal.example/causal/internal/testing/bench/gitea"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/report"
)

const (
	giteaUserCount = 100
	// giteaLockRate is a rate that Gitea sustains, which the scales' rates are not.
	giteaLockRate = 50

	giteaPusherCount     = 16
	giteaPushesPerPusher = 10
)

// scopedLocks keeps scopes apart by a path prefix, since Gitea's locks span all branches.
type scopedLocks struct{ *protocol.Endpoint }

// Lock implements load.LockService.
func (s scopedLocks) Lock(user *protocol.User, request protocol.LockRequest) (string, error) {
	request.Path = request.Scope + "/" + request.Path
	return s.Endpoint.Lock(user, request)
}

func (c *comparison) measureGitea(ctx context.Context, result *report.Report) error {
	cores := slices.Concat(c.cores...)
	result.Setup.ReplicaCount, result.Setup.CoresPerReplica = 1, len(cores)
	instance, err := gitea.Start(c.giteaPath, c.scratchDirectory, func(commandLine ...string) *exec.Cmd { return newCommand(cores, commandLine...) })
	if err != nil {
		return err
	}
	defer instance.Stop()
	target := load.Target{IsLockOnly: true}
	if target.Users, err = instance.CreateAccounts(ctx, giteaUserCount); err != nil {
		return err
	}
	for index, name := range officeNames {
		address := instance.Address
		if c.hasLinks() && index > 0 {
			if address, err = c.listenAcrossLink(index, 0, address); err != nil {
				return err
			}
		}
		endpoint, err := protocol.NewEndpoint("http://"+address+gitea.RepositoryPath+".git", len(officeNames))
		if err != nil {
			return err
		}
		target.Offices = append(target.Offices, load.Office{Name: name, Locks: scopedLocks{endpoint}, Endpoint: endpoint})
	}
	driver, processes, workload := load.NewDriver(target, c.repository), listProcesses(&server{"gitea", instance.Command}), c.workload
	workload.LockRate = giteaLockRate
	if c.isSelected(benchmarkCrunch) {
		if err := addLatencyRun(ctx, result, driver, workload, processes); err != nil {
			return err
		}
	}
	if c.isSelected(benchmarkSaturate) {
		if err := result.AddSaturation(ctx, driver, "gitea", giteaLockRate, processes); err != nil {
			return err
		}
	}
	if !c.isSelected(benchmarkPush) {
		return nil
	}
	return measureGiteaPushes(ctx, result, driver)
}

// measureGiteaPushes pushes one-file commits to separate branches of the generated repository.
func measureGiteaPushes(ctx context.Context, result *report.Report, driver *load.Driver) error {
	artist, trunk := driver.Users[0], driver.GetMain().GetTip()
	if err := driver.PushBatches(ctx, artist, driver.Repository.Batches[:1]); err != nil {
		return err
	}
	branches := make([]*load.Branch, giteaPusherCount)
	for index := range branches {
		branches[index] = load.NewBranch("pusher"+strconv.Itoa(index), trunk)
		if err := driver.CreateBranch(0, artist, branches[index].Name, trunk.ID, new(repogen.Pack).Encode()); err != nil {
			return err
		}
	}
	start := time.Now()
	err := load.RunConcurrently(ctx, len(branches), len(branches), func(_ context.Context, index int) error {
		for range giteaPushesPerPusher {
			path := driver.Repository.GetPath(driver.Repository.AssetCount + index)
			commit, pack := load.NewFileCommit(branches[index].GetTip(), artist, path, driver.NewText())
			if err := driver.PushCommit(0, artist, branches[index], commit, pack); err != nil {
				return err
			}
		}
		return nil
	})
	result.AddFigure(fmt.Sprintf("one-file pushes on %d branches", len(branches)), giteaPusherCount*giteaPushesPerPusher/time.Since(start).Seconds(), "/s")
	return err
}
