// Package simulation tests the production consensus core, log and state machine under seeded faults,
// in virtual time. It consists of tests only. A seed determines a run completely:
//
//	go test ./internal/consensus/simulation -run TestSeeds -seeds 10000
//	go test ./internal/consensus/simulation -run TestSeeds -first-seed 42 -seeds 1 -verbose -v
package simulation
