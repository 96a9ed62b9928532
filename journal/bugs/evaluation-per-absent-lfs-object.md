# An evaluation was repeated for each absent LFS object

**Found by** a model tester of the core. `import --dry-run` of a branch with 6,000 small assets, or a push whose uploads were missing, got no answer in 60 s.

**Cause.** An evaluation never waits for a peer. It ended at the first LFS object that was not local, and began again after asking for that one.

**Fix.** While the chain rule runs, it reads such an object as absent and lists it. If it has listed any, its plan or refusal is discarded, all are requested together, and it runs again.
Only the chain rule does so, because it writes nothing: no assumed absence reaches a command or a reply.

**Cost.** None known.

**Test.** `TestEvaluationAsksForAllAbsentLFSObjectsAtOnceAndIsThenRepeated`.
