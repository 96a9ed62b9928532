# A sync of another file applied a move that the user had never taken

**Found by** the model test, in seed 9950037. The user had cherry-picked a new asset at a path that a move had passed through.

**Cause.** The sync replays unpushed commits as cherry-picks. Their plan raised every file that the picked links imply, also one that the original commit had left alone.

**Fix.** The plan of a cherry-pick raises no file that the picked commit neither changed nor had at that link. The copy is then refused at its push, as the original was.

**Cost.** None.

**Test.** The script `sync-keeps-earlier-moves-of-a-picked-path`, which was an expected failure.
