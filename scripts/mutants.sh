#!/usr/bin/env bash
# Shows that the fault test can fail. For each named mutant, or for all of them,
# it puts that bug into a temporary copy of HEAD and requires a wrong answer.
# A cluster that merely stops violates other rules, and does not count.
set -euo pipefail
cd "$(dirname "$0")/.."

# replace_text FILE OLD NEW fails if the code has changed so that FILE lacks OLD.
replace_text() {
  local text
  text=$(<"$1")
  if [[ $text != *"$2"* ]]; then
    echo "$1 no longer contains: $2" >&2
    return 1
  fi
  printf '%s\n' "${text%%"$2"*}$3${text#*"$2"}" >"$1"
}

apply_mutant() {
  case $1 in
  early_acknowledgment) # A leader commits what any one voter has stored.
    go mod download go.etcd.io/raft/v3
    cp -R "$(go list -m -f '{{.Dir}}' go.etcd.io/raft/v3)" .raft
    chmod -R u+w .raft
    go mod edit -replace go.etcd.io/raft/v3=./.raft
    replace_text .raft/quorum/majority.go 'pos := n - (n/2 + 1)' 'pos := n - 1'
    ;;
  deleted_marker) # A release deletes the record of a file that has no edits.
    replace_text internal/storage/state/apply.go 'r.store.getOpenOverlay().addWrite(added)' '
      if file := added.file; file != nil && file.Lock == nil && file.LinkCount == 1 {
        added.item = item{file: file}
      }
      r.store.getOpenOverlay().addWrite(added)'
    ;;
  skipped_head_check) # The holder may push an edit that does not start from the head.
    replace_text internal/chain/pushcheck/edit.go 'case !isOnHead:' 'case !isOnHead && fileChain.Holder != pusher:'
    ;;
  reversed_queue) # The last waiter gets a free file.
    replace_text internal/server/locks/queuecycle.go 'waiters = waiters[:index]' 'waiters = waiters[index+1:]'
    ;;
  unreported_lock) # A grant may commit after its request was answered as unknown, and its lock stays.
    replace_text internal/server/locks/lock.go 'state.ReplicaFence(proposerName).Require(w.Txn)' ''
    replace_text internal/server/withdrawal/withdraw.go 's.abandoned.addGrant(grant)' ''
    ;;
  wiped_voter) # A replica with an empty disk takes its old member id back, and no peer objects.
    replace_text internal/consensus/core/core.go 'MemberId: generateID(c.random)}' 'MemberId: uint64(c.name[0])}'
    replace_text internal/consensus/core/table.go 'founder.IsActive = generateID(random)' 'founder.IsActive = uint64(name[0])'
    replace_text internal/consensus/core/disk.go 'return mark.GetIncarnation() !=' 'return false && mark.GetIncarnation() !='
    ;;
  *)
    echo "there is no mutant called $1" >&2
    return 1
    ;;
  esac
}

scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
(($# > 0)) || set -- early_acknowledgment deleted_marker skipped_head_check reversed_queue unreported_lock wiped_voter
exit_code=0
for mutant in "$@"; do
  tree=$scratch_directory/$mutant
  mkdir "$tree"
  git archive HEAD | tar -x -C "$tree"
  (cd "$tree" && apply_mutant "$mutant")
  go test -C "$tree" ./test/faults -v -timeout 30m -run 'TestCrashes|TestLostDisks' >"$tree.log" 2>&1 || true
  if grep -qE 'VIOLATED.*(linearizable|P4|overtakes|not told)' "$tree.log"; then
    echo "$mutant was caught:"
    grep -E 'VIOLATED|^--- FAIL' "$tree.log"
  else
    echo "$mutant was NOT caught:"
    grep -vE 'time=.* level=' "$tree.log" | tail -n 200
    exit_code=1
  fi
done
exit "$exit_code"
