# The client reads Git's files itself

**Problem.** With 200,000 files checked out, `lock` started 12 processes, `unlock` 16 and `status` 43. Most of them answered a question
about HEAD, a ref, a tree or ancestry, and a process costs Windows about ten times what it costs Linux.

**Choice.** `cli/user/gitrepo` has a package for each such question: `objectdb`, `refdb`, `trees`, `ancestry`, `attributes` and `commits`.
Each is compared with Git 2.39 and 2.56 on seeded random repositories. Git still finds the directories, reads the configuration, changes refs,
signs, filters and merges text, and lists history by path.

| Option | Why not |
|---|---|
| One long-lived `git cat-file` (the earlier design) | It is one of the five processes that `lock` may have, serializes all readers, and cannot say that an object is absent without fetching it. Not measured again |
| go-git | `git/pack` and `git/object` were already there, and map packs instead of reading them. Not measured |
| The server's `commitgraph` | It is an index of its own that the server fills. A command needs Git's file, which is already on disk |
| A reader for reftable | Few clones have that format. They keep one process per ref |
| Finding the Git directory in Go | It would repeat `safe.directory`, `core.worktree` and the environment, to save one process that runs beside `git config` |
| Connecting before the first request | Only local reads of a few milliseconds lie between the configuration, which names the replica, and that request |

**Decisions inside.**

- Replacement refs are ignored, as a push and the server ignore them, and the client's Git processes get `core.useReplaceRefs=false` to agree. Shallow boundaries and grafts are followed.
- Ancestry and merge bases are exact under any clock skew. A list of commits is exact inside the commit graph, and otherwise ends by commit times as `git rev-list` does.
- A loose object is synced before its rename, which Git does not do by default. Over 100 objects go into one pack.
- The token is read from the file of `git credential-store` directly, if that is the user's only helper or there is none. Any other helper costs `git credential`, a shell and its own processes.
- `git commit` and `git fetch` used to start Git's maintenance. A sync adds two packs, and opening one costs every later command about 0.08 ms, so a command now starts the maintenance itself.

## Measurements

A shared machine with 32 cores at a load of 80 to 240, so prefer the CPU times. The repository has 200,000 files, 200,000 commits and 12,000 branches, and the trip is 81 ms.

| CPU time of one query, ms | Git | In process | Git, with a commit graph | In process, with it |
|---|---|---|---|---|
| Unpushed commits, against 12,000 tips | 171 | 19 for the refs, then 192; 22 when repeated | 126 | 30, then 43 |
| Is a commit 20,000 first parents down an ancestor | 103 | 168 | 28 | 16 |

So a long walk without a commit graph is no faster than Git's. The gain is in the many short queries.

| Step, each on top of the last | `lock` | `unlock` | `status` |
|---|---|---|---|
| Before; one run | 368 ms | 1,018 ms | 2,220 ms |
| This layer, and the token read directly; one run | 345 | 1,065 | 1,990 |
| The scan in Go; no index read after a command that wrote none; one round of reads in `unlock`, which examines only the locked files; one scan in `status`. Three runs | 129 to 153 | 230 to 307 | 682 to 957 |

Three alternating runs at a load of 154 to 162, with the concurrent directory reads below:

| | Before | After | Target | Processes |
|---|---|---|---|---|
| `lock` | 366 to 393 ms | 145 to 167 ms | 111 ms: not shown | 4 |
| `unlock` | 1,196 to 1,239 | 250 to 278 | 300 | 4 |
| `status` | 2,203 to 2,277 | 647 to 802 | 500: not shown | 7 in `causal-bench clients` |

Under such a load, `curl` took 106 to 114 ms for one request of 84 ms. `lock` uses about 55 ms of CPU, with no hot spot. `status` uses about 1.7 s on up to 32 goroutines,
of which 84% is for one `lstat` per file and the directory reads. No run on an idle machine was possible.

**Wrong guess.** I expected the processes to be most of `lock`'s time. They were noise. A trace showed 290 ms after the grant, in which the command read
the index three times to record placeholders. That record only has to follow a write of the index, as the hook does.

**Untracked files.** `git ls-files --others` reads one directory at a time, for 0.41 to 0.45 s of CPU, and was the longest step of `status`. The client now reads the
indexed directories concurrently, and asks Git only about the names that the index lacks (0.05 s). The ignore rules stay Git's.

## Past versions for programmers

| In a directory of the partial clone, one run each | Before | After `download --history` |
|---|---|---|
| `git blame` of a file | 1.5 s | 0.4 s |
| `git log -S` of a subdirectory | 59 s | 0.5 s |

The download took 21 s for 12,382 versions, most of it for the commit graph with changed-path filters. The two columns used different files and subdirectories of one
generated directory, since a query fetches what it reads. A full clone was rejected: it downloads the pointer of every version of every asset, and must be chosen before cloning.
