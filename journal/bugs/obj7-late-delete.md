# A failed collection's late DELETE removed a pushed object

Found by a model tester of object replication. After 14 s of packet loss to a shared bucket, the kernel retransmitted a canceled
DELETE, which removed the only copy of an object that had been pushed meanwhile.

**Cause.** The failed collection moved its trash back, as if a failed request could no longer take effect.

**Fix.** What a failed or crashed collection left in the trash of a bucket stays for 3 hours. Later collections leave it alone,
and downloads and sweeps copy it back. A move sends its DELETE once, and only after it has seen the copy.

**Cost.** That garbage stays 3 hours longer, a move takes one more request, and one failed DELETE fails the collection.

**Test.** `TestObjectSurvivesADeleteThatArrivesAfterItsCollectionFailed`.

**Rejected ideas and surprises.** Keeping only referenced objects would not do: a second collection could delete the trash before
the object is uploaded again.
