# Splitting the client's two large types

**The problem.** `workcopy.Copy` had 425 methods and `artist.Session` 412. Any method could read or change any field, so nothing showed what a command
depends on, and no decision could be tested without a cluster.

**The method.** A program read the declarations and their uses with `go/packages`, and took a list of packages in layers. It moved a declaration down
to its lowest user and reported that, so the list was corrected until no move was left. It then computed, for each method, which of four dependencies it uses.

| Option for the dependencies | Result |
|---|---|
| One struct that every function takes. Not built | The same coupling under a new name |
| Only parameters. Not built | A command's functions would each take four |
| **Parameters, and one type per package for functions that need three or more** | `gitrepo.Repository` has 43 methods. The cost is a struct and a constructor in about 18 packages |

Exporting a field can add it to JSON, or hide an embedded field. The program reported the first for five fields, and the compiler found one of the second.

**Decisions.** `plan/` has those of `restore`, `rescue`, `merge`, the merge driver, `resend`, `retract` and `scope`. Three commands still alternate reads with
decisions, because each answer says what to read next: a restore traces a version through commits, a rescue rebuilds the branch until the server accepts it,
and a merge asks the server for each unpushed merge. A restore now reads each chain once per plan.

**The goal of 30,000 lines was missed.**

| Lines of source, without tests | |
|---|---|
| Before, at `624a32a5` | 36,226 |
| The split itself: import lists, constructors and comments of exported names | about +1,950 |
| Git objects, the index and LFS in Go, pure plans and other new work, less what they replaced | about +5,100 |
| After, at `fa3a48bb` | 43,311: 31,682 of code, 4,719 of imports, 3,972 of comments and 2,938 blank |

The wrong guess was that the size came from repetition. A search for repeated runs of four lines found one worth joining, the reading of JSON records,
and a search for unreachable functions found three. The code for clones of earlier releases is a few short branches, which those clones need.
The rest is behaviour with a test, so a much smaller client must do less.

**Few end-to-end tests went.** Two tests and two cases became table rows. Most others check what real Git does in a rebase, a conflict or a restore,
which a table of the decision's inputs would assume.

## A second search

`deadcode` found no unreachable function in the client or in `chain`. A search for repeated runs of five lines found imports and constructors, and a comparison of equal function names found one real copy.
The code for earlier releases is a few short branches, which their clones need.

| Change | Lines |
|---|---|
| `selection`, `linksource`, `rebasecheck` and `prefetch` joined their neighbours, and `refusal` no longer imports `checkout` | -54 |
| `submit` plans its commit and its push before it applies either, with table tests for its choices | +116 |
| Three known issues | +204 |
| The overlapped transfers | +199 |

With the artist's page, read-only files and sign-in, the client has about 46,600 lines and `chain` 15,061. Most other pairs of packages with similar names are on different layers, or keep decisions apart from reads.
`submit` still rewrites two things before it plans: a soft reset of a carry, and an amended carry.

One branch looks unreachable, and was left for lack of a test: `removeSquashedCarries` tests for `IsUnmerged`, where a conflict of the user's commits gives a `rewrite.ConflictError`.
