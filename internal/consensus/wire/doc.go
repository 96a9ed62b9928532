// Package wire defines the messages that replicas exchange and the records that they store.
// Package transport versions the former and package wal the latter.
package wire

//go:generate sh -c "protoc -I. -I$(go list -m -f '{{.Dir}}' go.etcd.io/raft/v3)/raftpb --go_out=. --go_opt=paths=source_relative consensus.proto"
