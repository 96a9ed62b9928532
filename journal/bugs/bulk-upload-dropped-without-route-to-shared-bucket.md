# Bulk uploads were acknowledged and stored nowhere

**Found by** a model tester of assets (assets 14). All voters shared a bucket, and one had lost its route to it. The push was refused, so nothing acknowledged was lost.

**Cause.** A single upload goes to the peers that share the store if the local write fails. A group did not.

**Fix.** It does so too.

**Test.** `TestABulkUploadReachesASharedStoreThroughAPeer`.
