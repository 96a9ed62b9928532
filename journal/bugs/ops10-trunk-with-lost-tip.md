# OPS10: after a recovery, a trunk without its objects stopped its scope

**Found by** a model tester who read the journal's known limits.

**Symptom.** A survivor has the entry of a large push, but not its pack. The other two disks are lost, and so is the pushing clone. After `recover`,
`main` is served at an older tip, its scope takes no lock or push, and backups fail. The only way on was a copy into a new repository.

**Cause.** The state names a commit that nobody has, and every check in the scope reads the trunk's tip.

**Fix.** `recover --discard-absent` edits the stopped survivor's state in one command. Two earlier readings had given up at these obstacles:

| Obstacle | Solution |
|---|---|
| Commands hold no old values, so each record needs its own undo | Nothing is undone by command. Each link, anchor, membership and recorded copy that names an absent commit is removed. All links of a move have one revision, so they go together |
| A first lock may have taken the lost tip for its base link | That link moves to the trunk's new tip |
| The ref mirror is up to 10 s old | The stored commits after it keep their links, become retired tips, and are printed with the command that lands them |
| `recover` cannot know whether a clone or another survivor has the commit | The admin decides. The epoch rises, so a clone that turns up later resends it |

It refuses and changes nothing if a scope's base or deleted tip is lost, the replica never served the trunk, or a stored edit follows a lost one. The copy remains for those.

**Why it is no default.** A survivor whose `git` volume is old or unmounted would lose pushes that a mount, another survivor or one push puts back exactly. So after a
plain `recover` the scope still waits, and the output names the option. The script that showed the bug passes only with that option.

**Cost.** It reads every link and membership of the repository; not measured at scale. The record of a lost LFS object stays.

**Rejected.** An admin's forced push could not raise the epoch, so a late clone's `git pull --rebase` would drop the commits. It was not built.

**Wrong guess.** Stopping a majority seemed enough to repeat `recover`. It counts itself and one running peer as a majority, so all must stop.

**Tests.** `test/e2e/discardabsent_test.go`.
