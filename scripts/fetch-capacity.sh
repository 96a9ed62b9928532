#!/usr/bin/env bash
# Measures the fetches that one replica serves. To see whether capacity grows with the replicas, run "measure" at the
# same time on one client machine per replica, and add the results (journal/many-cache-replicas.md).
#
#   fetch-capacity.sh seed URL       pushes BRANCH_COUNT branches and OBJECT_COUNT assets of 4 MiB to an empty repository
#   fetch-capacity.sh measure URL    verifies every asset, then lists all branches and downloads assets, for DURATION s each
#
# URL is http://USER:TOKEN@HOST:PORT/REPO.git, of an admin for "seed". It needs causald, git, git-lfs and curl on the PATH.
set -euo pipefail

branch_count=${BRANCH_COUNT:-12000} object_count=${OBJECT_COUNT:-256}
duration=${DURATION:-20} connection_count=${CONNECTION_COUNT:-16}
if [[ $# -ne 2 || ($1 != seed && $1 != measure) || ! $2 =~ ^(https?://)([^:@]+):([^@]+)@([^/]+)/(.+)\.git$ ]]; then
	echo "usage: $0 seed|measure http://USER:TOKEN@HOST:PORT/REPO.git" >&2
	exit 2
fi
url=$2 server=${BASH_REMATCH[1]}${BASH_REMATCH[4]} user=${BASH_REMATCH[2]} token=${BASH_REMATCH[3]} repository=${BASH_REMATCH[5]}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

seed_repository() {
	git init --quiet --initial-branch=main
	git lfs install --local >/dev/null
	echo '*.uasset filter=lfs diff=lfs merge=lfs -text lockable' >.gitattributes
	for ((index = 0; index < object_count; index++)); do
		head -c 4M /dev/urandom >"$index.uasset"
	done
	git add .
	git -c user.name=Benchmark -c user.email=benchmark@example.com commit --quiet --message='Add assets'
	seq -f "create refs/heads/branch-%.0f $(git rev-parse HEAD)" "$branch_count" | git update-ref --stdin
	CAUSAL_TOKEN=$token causald import "$repository" . --server "$server" --user "$user"
}

# measure_rate LABEL repeats the requests in the curl configuration on its input for the duration. A failed request is an error.
measure_rate() {
	cat >requests
	local start=$EPOCHREALTIME deadline=$((SECONDS + duration))
	while ((SECONDS < deadline)); do
		curl --silent --show-error --no-progress-meter --fail --fail-early --parallel --parallel-max "$connection_count" \
			--user "$user:$token" --write-out '%{size_download}\n' --config requests
	done >sizes
	awk -v label="$1" -v start="$start" -v end="$EPOCHREALTIME" \
		'{ bytes += $1 } END { printf "%s: %.1f requests/s, %.1f MB/s\n", label, NR / (end - start), bytes / (end - start) / 1e6 }' sizes
}

# format_requests turns each line of its input, a path below the repository, into a request of curl.
format_requests() {
	awk -v prefix="$server/$repository.git" '{ printf "url = \"%s/%s\"\noutput = \"/dev/null\"\n", prefix, $0 }'
}

measure_replica() {
	# Git LFS verifies each hash, and a cache replica fills itself meanwhile.
	git clone --quiet --bare --single-branch "$url" .
	git lfs fetch origin main >/dev/null
	seq 256 | sed 's|.*|info/refs?service=git-upload-pack|' | format_requests | measure_rate "lists of all branches"
	git lfs ls-files --long main | awk '{ print "info/lfs/objects/" $1 }' | format_requests | measure_rate "LFS downloads"
}

if [[ $1 == seed ]]; then
	seed_repository
else
	measure_replica
fi
