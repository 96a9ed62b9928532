package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/objectgc"
)

// digestDisplayLength is the number of digits of a digest that a table shows.
const digestDisplayLength = 12

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }

func newVerifyCommand() *cobra.Command {
	var remote connection
	var request api.VerifyRequest
	var isJSON bool
	command := remote.newCommand("verify", "Compare the state, chains and objects of all replicas",
		func(command *cobra.Command, server *client.Client, _ []string) error {
			report, err := server.Verify(command.Context(), request)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = printVerifyReport(command, report)
			}
			if len(report.Problems) > 0 {
				return fmt.Errorf("verification failed with %d problem(s)", len(report.Problems))
			}
			return err
		})
	command.Long = "Compare the state, chains and objects of all replicas, while they serve requests.\n\n" +
		"Each replica hashes its state as of one sequence number, and every Git and LFS\n" +
		"object. It replaces absent and corrupt objects from its peers. The exit code is 1\n" +
		"if the replicas differ, one does not answer, or an object could not be replaced."
	command.Flags().BoolVar(&request.IsQuick, "quick", false, "check that objects are present, without reading them")
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as JSON")
	remote.addFlags(command)
	return command
}

func printVerifyReport(command *cobra.Command, report api.VerifyReport) error {
	var rows [][]string
	for _, replica := range report.Replicas {
		if replica.StateDigest != "" {
			rows = append(rows, []string{
				replica.Name, fmt.Sprintf("%.*s", digestDisplayLength, replica.StateDigest), fmt.Sprintf("%.*s", digestDisplayLength, replica.ChainsDigest),
				strconv.Itoa(replica.LinkCount), strconv.Itoa(replica.GitTipCount), strconv.Itoa(replica.LFSObjectCount), formatBytes(replica.LFSByteCount),
				strconv.Itoa(replica.CorruptCount), strconv.Itoa(replica.FetchedCount),
			})
		}
	}
	err := printTable(command, false, []string{"REPLICA", "STATE", "CHAINS", "LINKS", "GIT TIPS", "LFS OBJECTS", "LFS SIZE", "CORRUPT", "FETCHED"}, rows)
	for _, problem := range report.Problems {
		fmt.Fprintln(command.OutOrStdout(), "problem:", problem)
	}
	if len(report.Problems) == 0 {
		fmt.Fprintf(command.OutOrStdout(), "All replicas agree at sequence %d and have every object.\n", report.Sequence)
	}
	return err
}

func newGCCommand() *cobra.Command {
	var remote connection
	var gracePeriod time.Duration
	command := remote.newCommand("gc", "Delete the objects of refused pushes and abandoned uploads on all replicas",
		func(command *cobra.Command, server *client.Client, _ []string) error {
			if gracePeriod < 0 {
				return fmt.Errorf("--grace %v is negative", gracePeriod)
			}
			report, err := server.CollectGarbage(command.Context(), api.GCRequest{GraceSeconds: new(uint32(min(gracePeriod/time.Second, math.MaxUint32)))})
			if err != nil {
				return err
			}
			return printGCReport(command, report)
		})
	command.Flags().DurationVar(&gracePeriod, "grace", objectgc.DefaultGracePeriod, "keep unreferenced objects that are newer than this `DURATION`")
	remote.addFlags(command)
	return command
}

func printGCReport(command *cobra.Command, report api.GCReport) error {
	var rows [][]string
	var failures error
	for _, replica := range report.Replicas {
		rows = append(rows, []string{
			replica.Name, strconv.Itoa(replica.GitObjectCount), strconv.Itoa(replica.LFSObjectCount),
			formatBytes(replica.LFSByteCount), strconv.Itoa(replica.AbandonedUploadCount),
		})
		if replica.Error != "" {
			failures = errors.Join(failures, fmt.Errorf("replica %s did not finish: %s", replica.Name, replica.Error))
		}
	}
	return errors.Join(printTable(command, false, []string{"REPLICA", "GIT OBJECTS", "LFS OBJECTS", "LFS SIZE", "ABANDONED UPLOADS"}, rows), failures)
}
