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
	CAUSAL_TOKEN=$token causald import "$repository" . --server "$server" --user "$user"
	create_branches
}

# create_branches creates branch_count branches at HEAD in one receive-pack request. It does not use "git push", whose
# CPU time over HTTP is superlinear in the ref count: minutes for 12,000.
create_branches() {
	local commit command capabilities='\0report-status'
	commit=$(git rev-parse HEAD)
	{
		for ((index = 1; index <= branch_count; index++)); do
			command="${commit//?/0} $commit refs/heads/branch-$index"
			# A pkt-line's length includes its 4 digits, and the escape in capabilities is one byte.
			printf '%04x%s%b' $((4 + ${#command} + ${#capabilities} - (index == 1))) "$command" "$capabilities"
			capabilities=
		done
		printf 0000
		git pack-objects --quiet --stdout </dev/null
	} | curl --silent --show-error --fail --user "$user:$token" --header 'Content-Type: application/x-git-receive-pack-request' \
		--data-binary @- --output report "$server/$repository.git/git-receive-pack"
	if [[ $(grep --count 'ok refs/heads/' report) -ne $branch_count ]]; then
		echo "The server did not create all $branch_count branches: $(head -c 500 report)" >&2
		exit 1
	fi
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
