# Delta transfers took a replica to three times `memory_limit`

**Found by** a model tester of assets (assets 4): 821 MiB with a limit of 256.

**Cause.** The codec's budget was a constant 512 MiB.

**Fix.** It is a quarter of `memory_limit`, up to that constant. A small replica falls back to plain transfers sooner.

**Test.** `TestTheCodecsMemoryIsAShareOfTheLimit`.
