# Where a carry goes, and when it is published

## Problem

`lock --sync` pushed its carry to the user's branch. On `main` that published another user's unlanded edit by the mere taking
of a lock, after which its author could no longer retract it. For a move it published the delete alone, and for a directory
it published hundreds of abandoned edits. A grant still needs a pushed commit that contains the head.

## Options

These were compared by argument, except for the counts below.

| Question | Option | Verdict |
|---|---|---|
| Which branch does the lock request name? | The private one | Stock git-lfs names the upstream, so its repeated request would be refused. The lock's branch also tells `unlock` where to look for edits. |
| | The user's, with the carry as base revision | Chosen. The server looks for a private branch at that base only when the named branch is behind, so the usual grant reads nothing more. |
| What is the private branch called? | One name per working copy | Needs forced updates of an unadvertised ref, an audit exemption, and a way to change scope. |
| | That name plus the commit id | Chosen. Every push is a creation, and the server deletes the previous one in the same command. |
| How does the clone recognize a carry? | By commit id | Lost at the first `git pull --rebase`. |
| | By a trailer alone | `git commit --amend` keeps the trailer, and dropping the carry would drop the edit. |
| | By a trailer that names a local record of blob ids | Chosen. Only a version that equals the record's is ever removed. |
| What does a submit of other files do? | Publishes every local carry | Simple, but the surprise only comes later. |
| | Leaves them out, and carries them again on the result | Chosen. It costs one more push in that case only. |
| When is an unedited carry published? | By a submit with nothing else to push, or one that names the file | The first rule. In a trial, a repeated submit and a submit of a file that the editor had not saved each put unfinished work on the trunk. |
| | Only by `submit --land` | Chosen. Repeating a submit is then always safe. |
| Is a carry still one after a child branch has pushed it? | No, since it is pushed | The parent's next submit published it without a lock or a word. |
| | Yes, on the branch that its record names | Chosen. A fast-forward of another branch to it is a deliberate merge, and publishes it. |
| Which companions belong to which file? | Stored with the record | Quadratic for a directory, and a second copy of the rule. |
| | Asked of the server again | Chosen. It is asked only when some requested files stay and others go. Offline, such a carry is dropped later. |
| How does a branch older than the LFS pattern get content? | The source's `.gitattributes` | Other files that match it and are outside LFS would show as modified. |
| | `.git/info/attributes` | Applies to every local branch, and other clones still get pointer text. |
| | One line for that file, in the carry | Chosen. |

## Cost

Git processes that `git-causal` starts, and its HTTP requests, for one LFS file. The later figures include one process per
command for kept refs, and one per submit for the stash.

| Head is on | Command | Processes at 5ce105f | After | Requests at 5ce105f | After |
|---|---|---|---|---|---|
| The same branch | `lock --sync` | 17 | 17 | 9 | 9 |
| | `submit -m` | 21 | 21 | 5 | 5 |
| Another branch | `lock --sync` | 21 | 20 | 10 | 10 |
| | `submit -m` | 21 | 22 | 5 | 6 |

The sixth request deletes the private branch, beside the checkout and the release.

## Wrong guesses

- **An unadvertised branch leaves no trace in the clone.** Git writes a remote-tracking ref after any push to `refs/heads/`.
  That made the carry count as pushed, so it was never dropped. The client now pushes it to `refs/for/`.
- **A refused private push only needs another lock request.** After a retract that request is granted on the branch's own
  version, while the working copy has the void one. Each grant now drops a carried version that its base lacks.
- **A created file can be published alone.** It may be the destination of a move that left a redirector. The model test found the fork.
- **Content that is on no link is merely old.** It can be the branch's own edit from before the file became lockable. The model
  test found the loss; the sync now compares it with the merge base, and asks.
- **A changed submodule is an update.** After a pull it is usually a stale checkout, and committing it undoes a colleague's
  update. A commit that HEAD's reflog has recorded before is left out.

# What a carry takes, second design

## Problem

A carry took every file that its skipped commits created, text included. With One File Per Actor every save creates files, so locking one
actor published secret assets and unfinished source. With Unity it carried scripts, which have no chain: a script that the branch later moved
arrived twice with one GUID, and a deleted one came back. `status` listed none of this, because the carry was the base revision.

## Options

Compared by argument unless a figure is given.

| Question | Option | Verdict |
|---|---|---|
| Who reads the asset for references? | The server | A reader's request would stream gigabytes from S3 or a peer, inside a view. |
| | The client | Chosen. It downloads those bytes for the checkout anyway, and reads nothing if the other branch added no file. The server still decides versions, moves and what is mergeable. |
| Which files can be referred to? | Those created by the commits of the skipped links | Misses the usual order of work: import the texture, commit, then use it. |
| | All that the edit's revision has added since the merge base | Chosen. A file that the branch deleted again is no candidate. |
| Which version of such a file? | The last on its branch (first design) | Publishes later work that the asset never saw. |
| | The one at the referring revision | Chosen. |
| How are names matched? | One substring search per file | Time grows with the files, and `Lamp` matches `Lamps`. |
| | Whole words, indexed by their first three bytes | Chosen. 304 MB/s on random bytes with 50,000 names and 50,000 GUIDs (one run, busy machine). By calculation, random data has a given word of three letters once in 4 MB, so a name under four letters needs its directory or extension. |
| Which files must be published together? | Ask the server again (first design) | After a retract no plan names a move's source, which needed a guess by revision. Offline there was no answer, and references would be searched again. |
| | Edges in the carry's record | Chosen. The first design called this quadratic; a group is a star around one member, which is linear. An older record with companions counts as one group. |
| Who finds sidecars? | The client, which has the trees | One more request for each Unity sync, and an older client would get none. |
| | The server, by listing the directory | Chosen. Files are visited by directory and revision, so one listing is in memory at a time. |
| What shows that missing files come from a failed checkout? | They are those that some other branch lacks | True of most ordinary deletes too, and costs a diff per branch. |
| | A recorded failure | Chosen. Git itself leaves no trace, not even in the reflog. The remote helper marks a download that starts while `index.lock` exists, and git-lfs logs a failed filter. A checkout that is killed outside a download still leaves no evidence. |
| How does `restore` know what it replaces? | Ancestry of the head's revision | Asks after every squash, and about a move that changed no bytes. |
| | Step back from the version to its first position on a chain, then forward along the links | Chosen. The same walk finds the current path. |

## Wrong guesses

- **If HEAD descends from the link's revision, an unpushed merge has decided.** The pushed tip can descend from it too, when the file was
  mergeable in between. That skipped the question and dropped the edit. A revert in that interval has a link's content, and needed the merge base's position.
- **A moved asset's sidecar merges at each path.** The old path's conflict kept it, which left two files with one GUID. It now merges across the move.
- **A taken delete beside a new file needs a question.** Without evidence that is a delete and a new asset, and the question stopped ordinary work.
- **The head says whether an asset moved.** Another asset can have taken its path since, and a save from an open editor would then overwrite that one.
  The model test found it twice in 80 runs. A refusal now follows the asset that the asker's commit has.
- **A commit's parent is what its files are based on.** A rescue during a conflict saves older bytes on top of the head, so `restore` replaced an edit
  without asking. Those commits have their own subject, and a version from one always needs `--overwrite` against different bytes.
