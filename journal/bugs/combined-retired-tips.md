# A commit below a combined retired tip could not be supplied again

Found by a model tester of the operator's tools, before any release had it. After `recover` on a survivor that lacked one of 256
retired tips, the advised push stored nothing, and `verify`, backups and collections failed for good.

**Cause.** The leader had replaced those tips with a commit of its own, which no clone has.

**Fix.** Retired tips are no longer combined, and the test of that went with it. A repair asks for 500,000 roots at a time, so
their number cannot exceed the limit of a call. That split has no test.

**Cost.** The list of retired tips grows without bound, as in the releases.
